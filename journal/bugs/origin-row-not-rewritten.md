# A deleted origin row was not stored again, so a later copy deleted the original's files

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** After a move of the database and the documented deletion from `bobbin_origins`, commits left that table empty. DROP in a
  later dump destroyed the original's table.
- **Cause:** Each process stored the row once. A changed database ID stayed unrecorded for the same reason. The manual's statement also
  deleted the rows of the database's other catalogs.
- **Fix:** Every commit checks the row, and the manual's statement names the catalog.
- **Failed attempts:** None.
- **Cost:** Six small queries for each commit to PostgreSQL, and four for SQLite. Clusters that spell the address differently rewrite the
  row in turn.
- **Test:** `CopiedDatabaseTest.theNextCommitReplacesADeletedRow`.
