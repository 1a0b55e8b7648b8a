# An INSERT that ran through a restore filled another column

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** `salary` was added after the backup, and `bonus` after the restore. An `INSERT` into `salary` from before the restore succeeded, and its values were in `bonus`.
- **Cause:** A restore takes back the last field ID. The commit took the same ID and type under another name for a renamed column. `add_files` compared only the IDs of its schema
  and partition spec, which a restore takes back too.
- **Fix:** One of the table's schemas must have all the write's field IDs under the write's names, as it does after a real rename. `add_files` compares the schema and the spec
  themselves. A `DELETE` of whole files and `ALTER TABLE` go by names, and `CREATE OR REPLACE` already compared its schema.
- **Failed attempts:** None.
- **Cost:** A write also conflicts if, while it runs, one of its columns is renamed and another engine removes the earlier schema.
- **Test:** `CatalogBackupTest.aWriteFromBeforeARestoreFillsNoOtherColumn`.
