# One spool node of another log failed every query

- **Found by:** an independent tester of the cluster.
- **Symptom:** A spool node that joined another cluster with its directory made that cluster fail its queries with `COORDINATOR_LOG_LOST`.
- **Cause:** The node stored a term without the cluster or the log that it belongs to.
- **Fix:** `identity` names the cluster, and another cluster's directory is refused. `term` has the log ID. The leader empties a node of an
  earlier log once two nodes have joined its own; until then such a node is evidence that all coordinators lost their disks. Logs are
  ordered by the clocks of their first leaders, so a node of a log that was created under a clock far ahead still needs its directory
  emptied.
- **Cost:** `spool-storage` and `spool-control` are at version 4.
- **Test:** `NodeLifecycleTest.aDirectoryOfAnotherClusterIsRefused`, `onlyALaterLogReplacesTheTermAndTheReplicas` and `LogLossTest`.
