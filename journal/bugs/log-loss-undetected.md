# Some losses of the log went undetected

- **Found by:** the developers.
- **Symptom:** With two old coordinator disks, the loss of the last 500 ms of the log was not detected, nor any loss within a term once the
  spool nodes had restarted.
- **Cause:** The leader sent the log's length twice a second, and the nodes kept it in memory.
- **Fix:** Two spool nodes get the length after each entry, before its effects are acknowledged, and every node saves it twice a second.
  What remains needs two old coordinator disks and a stop of those spool nodes within 500 ms of the entry. Closing that would put a spool
  node's sync into every commit, and stop the log without spool nodes. Three simulation tests of latency passed only for a lucky seed: at
  the previous release they failed for 37, 126 and 3 of 200 seeds, because they measured the simulated client's random search for the
  leader. The new messages changed the random sequence, so they were replaced by tests that exclude that search, have the same or lower
  limits, and run many seeds. The absolute limits include the registration.
  A fourth, in `RetryTest`, assumed that the search ends within 100 ms, and now waits for it.
- **Cost:** Two small messages for each log entry, and up to two syncs a second on each spool node.
- **Test:** `LogLossTest.lossOfTheLastAcknowledgedEntryIsDetected` and `NodeLifecycleTest.theLogSequenceSurvivesARestart`.
