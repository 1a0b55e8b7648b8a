# Correlated aggregates copied their outer query

- **Found by:** A tester of the fixes in the planner.
- **Symptom:** After the fix of subquery-evaluated-for-dropped-rows, 13 sub-queries exceeded the plan's limits, and one could make a join
  quadratic.
- **Cause:** A failing local condition was lifted with the correlation, which then needed an exact domain.
- **Fix:** That lifting is undone. A domain is exact only if a failing expression reads an outer column and the outer plan has at most 100
  nodes, and an outer query that cannot be copied is saved.
- **Cost:** A sub-query's own condition can again fail for a row that its correlation drops, as in 0.2.0.
  `conditionOfASubqueryRunsAfterItsCorrelation` is its expected failure.
- **Test:** `GuardedExpressionTest.seriesOfFailingSubqueriesIsNotExponential`.
- **Later:** [Deferred errors](../deferred-errors.md) fixed what this entry leaves open, and its expected failures pass.
