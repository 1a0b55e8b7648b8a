# A `pg_restore` under a running gateway failed the waiting statements

- **Found by:** An independent tester of the operator's tools and the gateway.
- **Symptom:** Three statements that were in the dump got status 404 during `pg_restore --clean`.
- **Cause:** That command creates all tables and then fills them one by one. Meanwhile the store answered with an empty queue, and likewise without clusters and moves.
- **Fix:** Each statement on PostgreSQL first checks that an index exists on each of those three tables, since indexes are dropped first and created last. Without it the store counts as down.
- **Second fix:** Another tester saw status 500 for `GET /routing-rules` while that table had no row yet. A change of the rules would then have updated nothing. Both now count as an outage.
- **Failed attempts:** One index of the queue does not cover a parallel restore, as the tester noted. The missing row of `routing_rules` was rejected as the sign, because a parallel restore can load it before the queue.
- **Cost:** One more round trip for each statement on the store; not measured. A restore that outlasts `gateway.failover-timeout` fails the waiting statements by name.
- **Test:** `SharedPostgresStoreIT.aWaitingStatementOutlastsARestoreUnderItsGateway` and `theStoreIsDownUntilARestoreHasCompletedTheTable`; `SettingsStoreTest`.
