# A join key with a function was not hashed

- **Found by:** A tester of the fixes in the planner.
- **Symptom:** After the fix of failing-functions-pushed-below-joins, `CAST(a.id AS varchar(10)) = CAST(b.id AS varchar(10))` beside another
  key was a residual condition, and the join did not finish.
- **Cause:** Every unlisted function was treated like a division in the choice of keys and of the join order.
- **Fix:** Only `CallProperties.needsGuard` (division, parsing, subscripts: the rule of 0.2.0) prevents a key, a reordering or an eager
  aggregation. Such a key no longer waits for a many-to-many or a left join.
- **Cost:** Another function in a join condition can again fail for a dropped row, as in 0.2.0.
  `functionInAJoinKeyIsNotEvaluatedForARowThatAnotherKeyDrops` is its expected failure.
- **Test:** `GuardedExpressionTest.equalityOfFunctionsIsAHashKeyBesideAnotherKey`, `failingJoinKeyDoesNotWaitForAManyToManyJoin`.
- **Later:** [Deferred errors](../deferred-errors.md) fixed what this entry leaves open, and its expected failures pass.
