# A repeated script reset its branch and skipped its write

- **Found by:** An independent tester of these fixes.
- **Symptom:** `CREATE OR REPLACE BRANCH` and an `INSERT` into it were repeated under one `idempotency_key`. The `INSERT` returned its count, and the
  branch lacked the rows. Dropping and adding a column before an `UPDATE` did the same.
- **Cause:** The key outlives the branch and the column.
- **Fix:** The key also stores its snapshot. A retry fails if that snapshot went to a branch and no branch has it any more, or if one of its columns
  has become a new field.
- **Failed attempts:** Not built: applying the key to those statements, since `DROP BRANCH IF EXISTS` may commit nothing in the first run.
- **Cost:** The check ends when that snapshot expires.
- **Test:** `IdempotencyKeyTest.retryFailsAfterItsBranchOrColumnWasReset`.
