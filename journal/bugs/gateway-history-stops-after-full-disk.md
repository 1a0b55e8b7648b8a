# The gateway's history stopped after a full disk

- **Found by:** an independent tester of release 0.2.0.
- **How it showed:** After writes to the SQLite store had failed for 5 s, later queries stayed QUEUED or PLANNING in the history.
- **Cause:** As in [the catalog](sqlite-full-disk-loses-writes.md): the pool kept a connection whose transaction SQLite had ended, and every
  later commit on it threw.
- **Fix:** `Database.updateAll` evicts the connection of a failed batch, and a failed migration evicts all of them.
- **Cost:** One reconnection for each failed batch.
- **Test:** `DatabaseTest.commitsBatchesAfterSqliteEndedATransaction`.
