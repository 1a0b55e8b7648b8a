# A gateway without its store started queries on a drained cluster

- **Found by:** an independent tester.
- **Symptom:** One of two gateways lost PostgreSQL. `drain --wait` through the other returned, and the first then started a detached query
  on the cluster.
- **Cause:** The drain existed only in the store, and three seconds counted as proof that every gateway had read it.
- **Fix:** Gateways with current settings copy the drain into the cluster's log, and `DRAINED` requires that copy. A gateway whose settings
  are over two seconds old asks the cluster to refuse its statement if it drains. Other statements are never refused, so an activation takes
  effect at once. `remove-cluster` requires `DRAINED` and is covered. Such a gateway keeps its old routing rules, which loses nothing.
- **Cost:** One log record for each drain and activation.
- **Test:** `GatewayDrainTest`. The tester's script expected the statement to wait in the queue, which needs the store. Its replacement
  accepts status 503, and also checks that no query started and that an activation reaches that gateway.
