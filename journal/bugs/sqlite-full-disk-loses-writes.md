# Writes to a SQLite catalog were lost after a full disk

- **Found by:** an independent tester of release 0.2.0.
- **How it showed:** After one commit had met a full disk, an INSERT that lost its compare-and-swap reported success and added no rows. A
  RENAME lost its table.
- **Cause:** SQLite ends the transaction itself on SQLITE_FULL. The driver's rollback then threw, and the connection returned to the pool
  with neither auto-commit nor a transaction. The ledger's row was committed without the swap.
- **Fix:** `JdbcPointerStore.runTransaction` closes the connection after any failure, and the pool replaces a closed one.
- **Cost:** One reconnection for each failed transaction.
- **Test:** `JdbcPointerStoreTest.aFailedSwapChangesNothingAfterSqliteEndedATransaction`.
