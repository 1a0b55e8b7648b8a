# A copy whose location was inside the original's deleted the files of a schema

- **Found by:** An independent tester of the operator's tools, from the code; reproduced with two clusters.
- **Symptom:** A copy of a JDBC catalog had `location=ORIGINAL/test`. `DROP TABLE test.t` there destroyed the original's table.
- **Cause:** Every directory below the copy's location counted as its own, unless the original's location was below it too.
- **Fix:** A directory below the original's location, also through a link, is never the copy's. A copy without a `location` now keeps the
  files too, where its clean-up failed with `NOT_SUPPORTED`.
- **Failed attempts:** None.
- **Cost:** A copy inside the original's location also keeps the files of its own tables.
- **Sequel:** [copy-deletes-tables-of-original](copy-deletes-tables-of-original.md).
- **Test:** `CopiedDatabaseTest.aCopyKeepsTheOriginalsFiles`, `aCopyWhoseLocationIsALinkIntoTheOriginalsKeepsTheFiles`,
  `aCopyWithoutALocationKeepsTheOriginalsFiles`.
