# Rows got new IDs after an upgrade to format version 3

- **Found by:** An independent tester of writes to Iceberg tables.
- **Symptom:** An `INSERT` assigned the table's first row IDs while `optimize` or `UPDATE` ran. That statement then gave the same rows other IDs.
- **Cause:** Its tasks had read NULL IDs, and the conflict check ignored a file's first row ID.
- **Fix:** `optimize`, `UPDATE` and `MERGE` conflict if a file whose rows they rewrite has got its first row ID since they began.
- **Failed attempts:** None.
- **Cost:** Such a statement fails once with `TRANSACTION_CONFLICT`.
- **Test:** `TableChangeTest.aRewriteOfRowsConflictsWithTheFirstAssignmentOfRowIds`.
