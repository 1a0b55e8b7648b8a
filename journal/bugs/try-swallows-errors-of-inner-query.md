# TRY caught the errors of an inner query

- **Found by:** An independent tester of functions and SQL syntax.
- **Symptom:** `sum(TRY(amount / quantity))` over a view left out the rows on which the view's own cast failed.
- **Cause:** Projection merging, predicate push-down, the join graph, eager aggregation and inline functions substituted definitions into
  TRY.
- **Fix:** Each checks `ExpressionProperties.readsFailingColumnInTry`. An inline function binds such a value to a lambda parameter.
- **Cost:** Such a condition stays above its projection. Not timed.
- **Test:** `rewrites.test`.
