# A write committed after its cancel was acknowledged

- **Found by:** The project's own promise check; an independent tester reproduced it with one gateway.
- **Symptom:** An INSERT was canceled with 204 while the cluster had no leader, and the next leader committed it.
- **Cause:** Nothing ordered the delivery of a saved cancel before the permit to commit. An earlier change had only weakened the manual.
- **Fix:** A query from a gateway gets its first permit only under a lease of 3 s. A gateway renews it with a token that it received before it read and delivered the saved cancels. A saved cancel is acknowledged only after 3 s, when every lease that could have missed it has expired. Status 503 was rejected as a fix, because the Java clients ignore the status of a cancel. A gateway that has failed to read the store for 5 s renews the lease with the cancels that it knows, so that an outage of the store does not stop all writes.
- **Cost:** A write waits to commit while no gateway reaches the leader, and fails after 12 hours. It also waits in the first seconds of an outage of the store. Each gateway makes 4 more requests and store reads a second for each cluster. The registration in the log has a new field.
- **Test:** `CommitGateTest`, `GatewayFailoverTest.anotherGatewayRenewsTheCommitLeaseOnlyAfterASavedCancellation`.
