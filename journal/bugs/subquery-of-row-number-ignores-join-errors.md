# A join's condition failed for a row that a sub-query over a `row_number` drops

- **Found by:** The developer of the fix for [uncopyable outer rows](subquery-guard-ignored-for-uncopyable-rows.md).
- **Symptom:** `JOIN orders o ON o.id = CAST(r.text AS bigint) WHERE 0 < (SELECT count(*) ... r.number ...)` failed for a dropped row, and so did an
  earlier sub-query of the clause.
- **Cause:** The whole outer query was saved, or numbered by a window, and no error is deferred across either.
- **Fix:** If such an error is pending, `SharedSources` saves only the sources that cannot be computed twice. The joins above them are then copyable,
  and the sub-query gets an ordinary domain.
- **Failed attempts:** Requiring that the whole outer query becomes copyable missed an earlier scalar sub-query, a sum of doubles and a random
  condition. Only the source of the correlated columns has to be.
- **Cost:** Those sources are written to the spool, and lose their column bounds and runtime filters. The clause's own conditions on them are
  copied into them. Not timed.
- **Test:** `DeferredErrorFuzzTest.subqueryOfARowNumberCanDropARow`, in which 21 of the first 24 cases failed. With the new plan forced for every
  uncopyable outer query, the 600 cases of `QueryFuzzTest` had no wrong row.
