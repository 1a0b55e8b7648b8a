# Time limits ignored the gateway's queue

- **Found by:** An independent tester of the clients and the gateway.
- **Symptom:** An INSERT with `setQueryTimeout(5)` waited over 20 s and committed.
- **Cause:** The queue checked only its own timeout, and the cluster started the query's age anew.
- **Fix:** The queue checks the session's limit, and the cluster adds the wait to the query's age, queued time and creation time. The limit is also checked just before the permit to commit.
- **Cost:** A query that waited in the gateway's queue has less time left.
- **Test:** `GatewayQueueTest.theTimeLimitOfASessionIncludesTheQueue`, `CommitGateTest.theTimeLimitIncludesTheWaitInTheGateway`.
