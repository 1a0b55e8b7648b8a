# A failing condition ran before a sub-query

- **Found by:** An independent tester of the planner.
- **Symptom:** `kind IN (SELECT ...) AND CAST(text AS integer) > 0` failed for rows of other kinds.
- **Cause:** All plain conjuncts ran before those with sub-queries.
- **Fix:** `ConjunctSequence` puts them last. A copy under TRY runs first, so that they still guard the sub-queries.
- **Cost:** The condition is evaluated up to three times. Not timed.
- **Test:** `GuardedExpressionTest.conditionRunsAfterJoinsAndSubqueries`.
