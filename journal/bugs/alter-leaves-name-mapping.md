# ALTER TABLE left the name mapping and the columns' properties as they were

**Found by** an independent tester of writes to shared tables.

**Symptom.** After `ADD COLUMN` or `RENAME COLUMN`, a file that another engine imported with the new names was read as NULL. A renamed
column lost its `write.metadata.metrics.column.*` setting.

**Cause.** `TableAlterations` set the new schema itself, and skipped the part of the library's commit that updates these properties.
`CREATE OR REPLACE TABLE` had the same gap.

**Fix.** `SchemaProperties` updates both for every change of a schema. It also adds the names that earlier releases left out.

The library's `MappingUtil.update` was rejected. When a name is used again, it moves the name to the new column, so `RENAME a TO b` and
`ADD a` would move the values of every imported file from `b` to `a`, and a dropped column's values would return. A mapped name therefore
keeps its field, and a file in which two columns map to one field fails with `FILE_SCHEMA_MISMATCH`.

Files that are imported after the reuse of a name are the subject of [import-after-reused-name](import-after-reused-name.md).

**Cost.** None measured.

**Tests.** `SchemaHistoryTest.mapsTheNamesOfAddedAndRenamedColumnsInImportedFiles`, `keepsTheValuesOfImportedFilesWhenANameIsReused` and
`movesAndRemovesThePropertiesOfColumns`.
