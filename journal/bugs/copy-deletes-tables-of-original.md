# A copy deleted the original's tables that were below its own location

- **Found by:** The developer of [copy-inside-original-deletes-files](copy-inside-original-deletes-files.md).
- **Symptom:** A JDBC catalog had tables outside its `location`, and a copy of its database had their directory as `location`. `DROP TABLE`
  in the copy destroyed them.
- **Cause:** Every table below the copy's location, and outside the original's, counted as the copy's.
- **Fix:** A copy in another database gives each table and view that it creates the property `bobbin.created-in-copy`, a hash of both
  databases' IDs, and deletes only the files of those.
- **Failed attempts:** None. Requiring the property in a database with the original's ID or address was rejected: a second cluster with
  another `location` would stop erasing the tables that it created with 0.2.0. A physical clone
  [equals that cluster](copied-database-deletes-original.md).
- **Cost:** A few queries for each creation. Until its row of `bobbin_origins` is deleted, a copy keeps the files of tables that another engine
  created in it, and of those from before a change of its own database's ID.
- **Test:** `CopiedDatabaseTest.aCopyKeepsTheOriginalsTableInItsOwnLocation`, `aCopyKeepsTheOriginalsFilesInItsOwnLocationAfterAReplacement`,
  `aCopyOfACopyKeepsThatOnesFiles`.
