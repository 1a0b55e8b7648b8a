# A gateway with a wrong clock deleted the history

- **Found by:** A reading of the code.
- **Symptom:** A gateway whose clock was 30 days ahead deleted the whole shared history, usage, pending events and moves within a minute. At 15 minutes ahead, it deleted the outcomes of queued statements that their clients had not fetched.
- **Cause:** Each retention subtracted from `System.currentTimeMillis()`.
- **Fix:** All use `ClusterRegistry.getExpiryEpochMillis`: the earlier of the latest time in a cluster's listing and the gateway's clock, in which a jump ahead counts only after a day. The second part covers a deployment on one machine.
- **Limit:** If the gateway and a cluster both start with clocks that are far ahead, nothing distinguishes that from a long shutdown.
- **Cost:** Nothing expires until a gateway has listed a cluster.
- **Test:** `GatewayConsistencyTest.aGatewayWhoseClockIsAheadOfTheClustersKeepsTheHistory`, `JumpFilteredClockTest`.
