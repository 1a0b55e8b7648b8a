# The stage output of one query stalled all others for 30 s

- **Found by:** a reader of the code.
- **Symptom:** While a query that outgrew the spool waited for `query.spool-space-timeout`, the small query of another user waited too.
- **Cause:** All task output had the same limit, 95% of each node.
- **Fix:** A query that holds at most 16 MB or 1% of a node may fill it to 97.5%, and a small reservation is admitted into that space. The
  node decides, so unfinished objects count.
- **Failed attempts:** Rejected without a run: a default quota for stage output, which would fail a shuffle that fits the spool; and freeing
  unread detached results, which cannot be replaced and are bounded by the result quota.
- **Cost:** Repair and compaction are sure of 2.5% of a node instead of 5%. Other large queries still wait, for up to 30 s, and so do small
  ones once their own output has filled the extra space.
- **Test:** `SpoolCapacityTest.stageOutputOfOneUserDelaysNoSmallQueryOfAnother`,
  `WriteFaultTest.aSmallQueryCanWriteToANodeThatALargeOneHasFilled`.

## Large queries

A query that needed between 95% and 97.5% of the spool passed the sample's test, filled the spool, and then waited 30 s for space that only it held. It now
fails at its first refused write if it holds all but 1% of the space for task output and is projected to need more. It can no longer be saved by a spool node that
joins within those 30 s. `stageOutputThatBarelyExceedsTheSpoolDelaysNoLargeQueryOfAnother` tests it.
