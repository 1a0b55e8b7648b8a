# Queries of one locked PostgreSQL table fail those of other tables

- **Found by:** An independent tester of the PostgreSQL connector.
- **Symptom:** Sixteen clients waited for one table, and a query of another failed with "no free connection".
- **Cause:** Planning's `EXPLAIN` waited up to 30 s for the lock, and held one of the leader's four connections.
- **Fix:** It waits 200 ms, and then estimates a million rows.
- **Failed attempts:** None.
- **Still open:** Scans that wait for the lock still hold their workers' connections, which delays other scans there.
- **Cost:** One more round trip for each estimate.
- **Test:** `PostgresCatalogIT.planningDoesNotWaitForALockedTable`.
