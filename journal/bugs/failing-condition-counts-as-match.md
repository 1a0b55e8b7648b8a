# A failing condition counted as a match below `EXISTS` or `LIMIT`

- **Found by:** An independent tester of the planner.
- **Symptom:** A `DELETE` with two nested `EXISTS`, the inner one with `CAST(o.amount AS bigint) > 100`, succeeded and deleted the 100 accounts whose
  only order had the amount `'n/a'`. Under a `LIMIT`, `NOT EXISTS` and `LEFT JOIN` returned rows with a failing key as unmatched.
- **Cause:** Unless a join is inner, its hash join returns a row without an error, and only a later branch of a union has that row's error. The plan was
  right only if every row reached the `raise`, but a limit and a semi join stop early, and a random condition could drop only the row with the error.
- **Fix:** Such an error column is marked (`invalidatesOtherRows`) through aggregations and unions. A semi, anti or mark join never raises it in its own
  filter, and no random call drops it. Where a limit or a join is above the `raise`, a copy of the plan that has only the failing rows
  runs first, as the right input of an anti join. If that copy could have other rows, the checked rows are saved instead. A second join ignores
  random conjuncts unless the join is inner, and failing rows have no representatives below a random condition.
- **Failed attempts:** No random call could drop any row with an error. `WHERE random() < 0` then no longer guarded an inner join's key. Always saving
  the checked rows [filled the spool](limit-saves-whole-outer-join.md).
- **Cost:** Such a query searches all of its input for failing rows, despite its `LIMIT`. Queries without a limit or a join above have the same plan.
  The time was not measured.
- **Test:** `EarlyStopFuzzTest`, in which 14 of the first 270 cases failed, and `GuardedExpressionTest.randomConditionDoesNotDropAllFailingRowsTogether`.
