# A copy deleted the original's files of a relocated table

- **Found by:** An independent tester.
- **Symptom:** In a recognized copy of a JDBC catalog, Spark set a table's location to one below the copy's `location`. `DROP TABLE` or an
  expiry in the copy then destroyed the original's table.
- **Cause:** The check for a copy covered only the table's present directories, but a deletion also covers its earlier ones.
- **Fix:** `DeletionGuard` repeats the check for the directories of the files that it is about to delete.
- **Failed attempts:** None. Deleting only the copy's part was rejected: without its manifests, an expiry could not be completed after the
  original is retired.
- **Cost:** A few queries for each deletion. Such a drop or expiry keeps the copy's files too.
- **Test:** `CopiedDatabaseTest.aCopyOrCloneKeepsTheOriginalsFilesOfARelocatedTable`.
