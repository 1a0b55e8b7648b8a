# A guard with a function ran after what it guards

- **Found by:** A tester of the fixes in the planner.
- **Symptom:** After the fix of failing-functions-pushed-below-joins, `contains(...) AND quantity * 10 > 1` overflowed for an excluded row.
- **Cause:** The guard was ordered last, like a division.
- **Fix:** Only conjuncts that need a guard go last. The others that can fail keep their written order, after the copies of deferred
  conditions.
- **Cost:** Conjuncts that can fail are not ordered by cost. Not timed.
- **Test:** `GuardedExpressionTest.functionThatCanFailGuardsOtherConditions`.
