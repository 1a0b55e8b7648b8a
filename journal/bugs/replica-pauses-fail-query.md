# Short pauses of two spool nodes failed a query whose replicas were intact

- **Found by:** a reader of the code.
- **Symptom:** The third pause of both nodes of an object gave `SAVED_OUTPUT_LOST`.
- **Cause:** Each absence that a recomputation outran counted as a loss. In two related ways pauses failed a query too: the eleventh failed
  read of one task gave `SPOOL_UNAVAILABLE` at once, and a task that could not be repeated, as after a change of its file, failed the query
  after one second of absence.
- **Fix:** Only replicas that are known to be gone count as a loss. A failed read during an outage of the object's nodes does not count
  toward the ten restarts of its timer. If a recomputation fails for good or gives other content, the absent objects become winners again,
  and their nodes get a minute to return.
- **Failed attempts:** None.
- **Cost:** Faults that never end can make a task run any number of times, up to the query's time limit. A query whose absent output cannot
  be recomputed fails a minute later.
- **Test:** `SpoolOutageTest.pausesOfBothReplicasFailNoQuery`, `readerSurvivesAPauseOfBothReplicasInEachOfTwentyAttempts` and
  `outputThatCannotBeRecomputedIsAwaitedForAMinute`.
