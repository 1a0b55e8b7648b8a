# A rollback put NULLs into a NOT NULL column

**Found by** an independent tester of writes to shared tables.

**Symptom.** `CREATE OR REPLACE TABLE` made a column `NOT NULL`, and a rollback brought back rows with NULL there. Spark read them as 0.

**Cause.** `RollBackTable` compared only field IDs.

**Fix.** `SnapshotSchemas.findNullableField` refuses a snapshot in whose schema a required column is optional, or is missing and has no default.

**Cost.** The rollback is refused even if the old rows happen to have no NULL. `CREATE OR REPLACE TABLE` with `FOR VERSION AS OF` restores them.

**Test.** `SchemaHistoryTest.refusesARollbackToRowsThatMayViolateNotNull`.
