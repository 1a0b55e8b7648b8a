# A rollback made rows of another column type current

**Found by** an independent tester of writes to shared tables.

**Symptom.** Spark replaced a table and changed a decimal's scale. `rollback_to_snapshot` to an earlier snapshot succeeded, and filters then
missed its rows.

**Cause.** The library's replacement keeps a column's ID whatever its type, and `RollBackTable` compared only IDs. Bounds were then decoded
with the new type. A branch from before the replacement was read in the same way.

**Fix.** `SnapshotSchemas.findRetypedField` compares the types. The rollback is refused, and so is any scan of a snapshot whose types do
not fit, which covers branches and other engines' rollbacks. The library's `CheckCompatibility` was not used: it refuses a required column
that has a default value, and a column whose type was `unknown`.

**Cost.** Those rollbacks and scans fail with an error that says how to read the snapshot.

**Tests.** `SchemaHistoryTest.refusesASnapshotWhoseColumnHadAnotherType`; `rollsBackPastAWidenedColumn` shows what still works.
