# A dump from between a move of the database and its next commit deleted the original's files

- **Found by:** A reader of the code.
- **Symptom:** The operator deleted the row of `bobbin_origins`, as the manual said, and took a dump before the next commit. On a real
  cluster, `DROP TABLE` in that dump destroyed the original's table.
- **Cause:** A missing row declares any database the original, so the declaration was copied with the rows.
- **Fix:** The manual and the message about kept files say to write the new address and location into the row. That declares only one
  database, and a mistyped value keeps files.
- **Failed attempts:** None. Treating a missing row as a copy was rejected, since a catalog that is added to a database has none either.
  Deleting the row therefore has the same effect as before.
- **Cost:** The statement is longer.
- **Test:** `CopiedDatabaseTest.aDumpBeforeTheFirstCommitOfAMovedDatabaseKeepsItsFiles`.
