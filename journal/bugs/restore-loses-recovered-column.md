# A rewrite that ran through a restore erased the restored column

- **Found by:** An independent tester of [restore-moves-insert-to-other-column](restore-moves-insert-to-other-column.md).
- **Symptom:** A backup was restored to undo a `DROP COLUMN`. An `UPDATE` or `optimize` that had begun after the drop then committed, and the column was NULL in the rewritten rows.
- **Cause:** A column that a write lacks counted as added since, and so as empty. The drop makes no snapshot, so no file had changed.
- **Fix:** A row change or `optimize` conflicts if it lacks a field that both its start snapshot's schema and the current one have.
- **Rejected:** Requiring a schema with exactly the write's fields. A table whose column was added by `ALTER TABLE` has had one.
- **Not covered:** A snapshot without a schema ID, which the specification allows.
- **Cost:** None.
- **Test:** `CatalogBackupTest.aRewriteFromBeforeARestoreErasesNoRestoredColumn`.
