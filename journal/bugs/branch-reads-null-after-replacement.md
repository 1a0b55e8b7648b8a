# A branch read NULL after its table was replaced

- **Found by:** An independent tester of writes to Iceberg tables.
- **Symptom:** After `CREATE OR REPLACE TABLE` changed `integer` to `bigint`, a branch had NULL in that column, even under `NOT NULL`.
- **Cause:** A retyped column got a new field ID, and branches are read with the current schema.
- **Fix:** A promotion keeps the ID. Any other new type, or a new `NOT NULL`, is refused while a branch exists, and so is a branch from a snapshot
  that does not fit. Reading, writing or rolling back to a branch from before such a replacement by an earlier release fails.
- **Failed attempts:** None.
- **Cost:** Such a replacement needs `DROP BRANCH` first. An earlier release's replacement is recognized only until its snapshot expires.
- **Test:** `IcebergStatementsTest.aReplacementNeverChangesTheValuesOfABranch`.
