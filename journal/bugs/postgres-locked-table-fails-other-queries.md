# Queries of one locked PostgreSQL table fail those of other tables

- **Found by:** An independent tester of the PostgreSQL connector.
- **Symptom:** Sixteen clients waited for one table, and a query of another failed with "no free connection".
- **Cause:** Planning's `EXPLAIN` and the scans waited for the lock, and each held one of its node's four connections.
- **Fix:** Planning waits 200 ms, and then estimates a million rows. Half of a node's connections may wait for locks. A further scan waits 5 s, or 200 ms
  if another request needs a connection, closes its own, and starts again. It tests the lock of a materialized view with an `EXPLAIN` that it rolls back.
- **Failed attempts:** The first fix covered only planning. The second let every scan give up after 200 ms, and an independent tester showed that it then
  starved behind jobs that reload its tables in consecutive transactions of 3 s.
- **Cost:** One more round trip for each estimate, and up to three for each scan. A scan of another table can wait 5 s for a connection. A lock that is
  taken after the snapshot, or inside a function, is still awaited on the connection.
- **Test:** `PostgresCatalogIT.planningDoesNotWaitForALockedTable`, `aScanThatWaitsForALockDoesNotBlockOtherTables` and
  `aScanStaysInTheQueueOfALockWhileItsNodeHasOtherConnections`.
