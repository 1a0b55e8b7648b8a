# A new leader replayed the heartbeats of dead connections

- **Found by:** an independent tester of the cluster.
- **Symptom:** Both spool nodes lost power and returned with empty disks. A failover within 15 s gave `RESULT_LOST` for a result that both
  held intact.
- **Cause:** Heartbeats were kept for each connection. The replay of a half-open one registered the old incarnation, which dropped the
  replicas of the present one, and nothing brought them back.
- **Fix:** `SpoolHeartbeats` keeps one heartbeat for each node, prefers the newest active connection, and does not replay one that
  contradicts the log. An inventory restores a replica of a result that has no reachable one. The count of connected spool nodes no longer
  includes a node twice. Workers are still counted by connection, since they do not name themselves to a standby; that affects only the
  choice of a leader, for at most 15 s.
- **Cost:** A new leader waits up to one heartbeat for a node whose incarnation has changed.
- **Test:** `ResultDurabilityTest.newLeaderIgnoresTheHalfOpenConnectionsOfEarlierIncarnations` and
  `inventoryRestoresTheReplicasThatDelayedHeartbeatsHaveRemoved`.
