# A clone of a JDBC catalog's database with another location deleted the original's files

- **Found by:** An independent tester of the Iceberg connector.
- **Symptom:** DROP in a test copy destroyed the original's table, although the copy had its own `location`.
- **Cause:** A clone on another machine can have the original's ID and address, and two equal values of three counted as the original.
- **Fix:** Another `location` always means a copy.
- **Failed attempts:** None. Adding the inode to SQLite's ID was rejected, since it misses cloned disks and PostgreSQL.
- **Cost:** After a change of the original's `location`, the files in the earlier one stay until the operator deletes the row of
  `bobbin_origins`. Clusters that share a catalog need the same `location` to delete each other's files.
- **Test:** `CopiedDatabaseTest.aCloneWithAnotherLocationKeepsTheOriginalsFiles`. `theOriginalWithANewLocationDeletesFiles` required the
  opposite for the same state, and now deletes the row first.
