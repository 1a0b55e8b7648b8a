# A drained worker prevented the recomputation of an unreadable object

- **Found by:** A reading of the code; a developer reproduced it.
- **Symptom:** With one of two workers drained, a query whose input was on spool nodes that no worker reached failed with `SPOOL_UNAVAILABLE` after 2 minutes.
- **Cause:** `ReadFailures` requires failures of two workers if the cluster has two, and counted drained ones, which get no attempts.
- **Fix:** Drained workers do not count toward that minimum.
- **Failed attempts:** None.
- **Cost:** As in a cluster of one worker, a fault of the only active worker's network can cause a needless recomputation.
- **Test:** `SpoolOutageTest.inputThatTheOnlyActiveWorkerCannotReachIsRecomputed`.
