# `kill_query` with a `_gateway` ID failed during a failover

- **Found by:** An independent tester.
- **Symptom:** The call failed with `CLUSTER_UNAVAILABLE` when its target's cluster had no leader for 6 s.
- **Cause:** The gateway ran every such call itself, through the REST API's code, which waits 3 s for a leader.
- **Fix:** If the target has left the queue, the gateway puts its present ID into the call's text, and routes it like any other kill.
- **Failed attempts:** None.
- **Cost:** The history shows the call with the cluster's ID.
- **Test:** `GatewayQueueTest.aKillByTheIdInTheQueueWaitsForTheLeaderOfItsTarget`.
