# A detached statement whose only poll was held never started after a gateway restart

- **Found by:** An independent tester of the fixes for cancels and detached statements.
- **Symptom:** The client last saw `RUNNING` during a failover, the gateway restarted, and the INSERT stayed queued.
- **Cause:** The request to start it was only in memory, and only for a query that this gateway had listed.
- **Fix:** It is saved in the table `pending_start` before the poll is answered, and any gateway delivers it. While the store is down it is still only in memory.
- **Cost:** One write to the store for each query whose first page is polled during a failover, and 4 more reads a second by each gateway. The table is part of the store's version 6.
- **Test:** `GatewayFailoverTest.startsADetachedQueryWhoseOnlyPollWasHeldByARestartedGateway`.
