# A correlated sub-query ran for dropped rows

- **Found by:** An independent tester of the planner.
- **Symptom:** A sub-query that divides by an outer column failed for rows that a join, an IN or a LIMIT drops.
- **Cause:** The correlation's domain was a superset of the outer rows. A sub-query's own failing condition also ran before its correlation.
- **Fix:** The domain is exact if the sub-query can reject ordinary values, and a superset evaluates no such expression of the outer query.
  correlated-subqueries-copy-outer-query.md has the limits, and the part that was undone.
- **Failed attempt:** Marking the outer query with a barrier node. The query fuzzer found that nested sub-queries cannot be decorrelated
  through one.
- **Cost:** The whole outer query is computed a second time, or saved. Not timed.
- **Test:** `GuardedExpressionTest.correlatedSubqueryRunsForTheRemainingRows` and the test after it.
