# Statements in transactions ignored `maxLiveQueries`

- **Found by:** An independent tester of the gateway.
- **Symptom:** Four ran on a cluster with a limit of one.
- **Cause:** A statement that needs one cluster took the path of `kill_query`, which has no limit.
- **Fix:** It reserves a slot of that cluster, or waits in the queue. That includes `resume_query`.
- **Failed attempts:** None.
- **Cost:** `COMMIT` and `ROLLBACK` wait too, as they do for a user limit.
- **Test:** `GatewayRoutingTest.statementOfATransactionWaitsForItsFullCluster`.
