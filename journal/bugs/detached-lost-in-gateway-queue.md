# A detached statement that waited in the gateway never started

- **Found by:** An independent tester of the clients and the gateway.
- **Symptom:** Its client left during the wait, and it failed with `ABANDONED_QUERY`.
- **Cause:** Only a poll at the cluster started a query.
- **Fix:** A poll in the queue is recorded in the store, and any gateway then starts the registered query. A statement that nobody polled still never starts, so a repeated POST runs once. A gateway that holds a first poll through a failover also starts the query.
- **Cost:** The gateway store has version 6.
- **Test:** `GatewayQueueTest.startsADetachedQueryOnlyIfItsClientHasPolledIt`, `GatewayFailoverTest.startsADetachedQueryWhoseOnlyPollWasHeld`.
