# A condition failed for rows that a sub-query over uncopyable rows drops

- **Found by:** An independent tester of the planner.
- **Symptom:** `WHERE (SELECT count(*) FROM tiers WHERE minimum < t.total) > 0 AND CAST(t.code AS bigint) >= 0` failed for a dropped group if `total`
  was a sum of doubles. 0.3.0 was right.
- **Cause:** Such outer rows are saved, or numbered by a window, and no error is deferred across either.
- **Fix:** `FailingConjuncts` keeps the failing rows in the outer query, and applies its conditions again above the sub-query. A condition on both
  inputs of a join stays, since the join could no longer hash it.
- **Failed attempts:** None was run. Marking the conditions as speculative would give a whole partition the error of one row.
- **Cost:** Such a condition is evaluated twice. Not timed.
- **Test:** `DeferredErrorFuzzTest.everySubqueryOfAClauseCanDropARow`.
