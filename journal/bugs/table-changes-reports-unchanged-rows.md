# `table_changes` listed rows that were only copied

- **Found by:** An independent tester of writes to Iceberg tables.
- **Symptom:** For PyIceberg's deletion of 1 of 1,000 rows, it returned 1,000 deletions and 999 insertions.
- **Cause:** Snapshots were compared by file.
- **Fix:** For other engines' `overwrite` snapshots, the plan has `EXCEPT ALL` in both directions between the rows of the removed and the added files.
- **Failed attempts:** None.
- **Cost:** Those files are read twice, and all their columns are compared.
- **Test:** `IcebergStatementsTest.listsNoRowThatAnotherEngineHasOnlyCopied`.
