# A query sees half of a transaction that replaces a function or an enum label

- **Found by:** An independent tester of the fixes for PostgreSQL.
- **Symptom:** Sums were 5 and 0 instead of 500 and 7.
- **Cause:** PostgreSQL reads both from its current catalog, and [the check](postgres-attached-partition-breaks-snapshot.md) covered only relations.
- **Fix:** It covers the labels of the columns' enums, and the functions that a view calls.
- **Failed attempts:** None was run. Any change of `pg_proc` would restart long scans for unrelated deployments.
- **Still open:** A function that only the body of another function calls is not covered.
- **Cost:** A `GRANT` on such a function causes a retry.
- **Test:** `PostgresCatalogIT.aChangeOfTheCatalogAfterTheSnapshotFailsOnlyThatAttempt`. `aChangeOfAnIndirectlyCalledFunctionFailsTheAttempt` is
  expected to fail.
