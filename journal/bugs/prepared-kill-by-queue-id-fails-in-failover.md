# A prepared `kill_query` with a `_gateway` ID failed during a failover

- **Found by:** An independent tester of the gateway.
- **Symptom:** `EXECUTE` of the call failed with `CLUSTER_UNAVAILABLE` when its target's cluster had no leader for 6 s.
- **Cause:** The gateway [replaced the ID](kill-by-queue-id-fails-in-failover.md) only in the request's body, and a prepared statement is in a header.
- **Fix:** It replaces the ID in the request's prepared statements too.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `GatewayQueueTest.aKillByTheIdInTheQueueWaitsForTheLeaderOfItsTarget`.
