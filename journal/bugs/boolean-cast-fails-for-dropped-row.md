# A cast of a boolean failed for a row that a join drops

- **Found by:** An independent tester of the planner.
- **Symptom:** `CAST(b AS varchar(4))` and `CAST(b AS decimal(1, 1))` raised their errors below the joins that guard them.
- **Cause:** `PartialCalls` counted every cast of a boolean as total. `contains` on rows with nulls, which the same lead named, returns NULL and does
  not fail.
- **Fix:** Such a cast is total only if its target can hold both values.
- **Failed attempts:** None.
- **Cost:** None for other casts.
- **Test:** `GuardedExpressionTest.castOfABooleanRunsAfterJoins`.
