# A failover on nearly full disks lowered the result quota

- **Found by:** a reader of the code, and then an independent tester.
- **Symptom:** A result of 76 KB failed with `EXCEEDED_SPOOL_LIMIT` after a failover. A node that restarted with less capacity kept its old
  share. A node that was removed for good disabled the early failure of oversized queries after the next failover.
- **Cause:** The peak capacity of each node was the state of one leader, and every node that had ever registered counted.
- **Fix:** Each node reports its own peak since its start. A node that has been unreachable for 15 minutes no longer counts. The early
  failure uses the peaks too, so other files that fill the disks briefly do not trigger it.
- **Failed attempts:** Rejected without a run: the size of the file system. On a disk that other data mostly fills for good, the quota would
  never apply.
- **Cost:** A node that restarts while its disk is full reports the lower capacity until space is freed.
- **Test:** `SpoolCapacityTest.failoverOnNearlyFullDisksKeepsTheResultQuota`, `nodesThatRestartWithLessCapacityLowerTheResultQuota` and
  `queryThatCannotFitFailsEarlyAfterANodeIsRemovedAndTheLeaderChanges`.
