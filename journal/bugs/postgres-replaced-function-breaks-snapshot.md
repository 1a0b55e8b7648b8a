# A query sees half of a transaction that replaces a function or an enum label

- **Found by:** An independent tester of the fixes for PostgreSQL.
- **Symptom:** Sums were 5 and 0 instead of 500 and 7.
- **Cause:** PostgreSQL reads both from its current catalog, and [the check](postgres-attached-partition-breaks-snapshot.md) covered only relations.
- **Fix:** It covers the labels of the columns' enums. It also follows each changed or newly overloaded function back to the views and policies that may
  call it, through `pg_depend` and the names in function bodies. A body with `EXECUTE`, or in another language than SQL and PL/pgSQL, may call any
  function.
- **Failed attempts:** The first fix saw only the functions that a view calls directly. Retrying after any change of `pg_proc` was rejected, since
  unrelated deployments would restart long scans. The server compiled the recursive query for 0.7 s each time, until `jit` was turned off for it.
- **Cost:** A `GRANT` on such a function causes a retry. Each check has three more round trips, and its new query took 10 ms.
- **Test:** `PostgresCatalogIT.aChangeOfTheCatalogAfterTheSnapshotFailsOnlyThatAttempt`, `aChangeOfAnIndirectlyCalledFunctionFailsTheAttempt`,
  `aChangeOfAFunctionThatTheFunctionOfAPolicyMayCallFailsTheAttempt` and `aChangeOfAnUnrelatedFunctionCausesNoRetry`.
