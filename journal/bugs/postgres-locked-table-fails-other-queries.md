# Queries of one locked PostgreSQL table fail those of other tables

- **Found by:** An independent tester of the PostgreSQL connector.
- **Symptom:** Sixteen clients waited for one table, and a query of another failed with "no free connection".
- **Cause:** Planning's `EXPLAIN` and the scans waited for the lock, and each held one of its node's four connections.
- **Fix:** Planning waits 200 ms, and then estimates a million rows. A scan waits 200 ms, closes its connection, and starts again after up to a second. It
  tests the lock of a materialized view with an `EXPLAIN` that it rolls back.
- **Failed attempts:** The first fix covered only planning.
- **Cost:** One more round trip for each estimate, and three for each scan. A waiting scan reconnects about once a second, and can start a second after the
  lock's release. A lock that is taken after the snapshot, or inside a function, is still awaited on the connection.
- **Test:** `PostgresCatalogIT.planningDoesNotWaitForALockedTable` and `aScanThatWaitsForALockDoesNotBlockOtherTables`.
