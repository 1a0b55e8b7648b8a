# A recursive query over a filtered table was denied as an exclusion

- **Found by:** An independent tester of the clients and connectors. No release refused these texts.
- **Symptom:** The row filter "a manager sees the reports" failed with `PERMISSION_DENIED` if the hierarchy's table had a filter. So did views of a denied table
  with `FULL JOIN ... USING`, `FETCH FIRST ... WITH TIES`, `NOT IN ('a', 'b')` after a left join, a comparison of rows, or `round(sum(x), 2) > 5`.
- **Cause:** `ExclusionFinder` took the analyzer's check of the recursion's depth for `count(*) = 0`, the merged `USING` column for a fallback, and ties for a
  condition on a rank. It did not know that `AND`, `OR`, `IN` and rows keep their result or become null, or that rounding keeps an order.
- **Fix:** It recognizes each of them. Ties count as a top-N only if their keys are the same for every user.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `RuleMeaningTest.viewThatExcludesNothingByAFilteredTableIsApplied` and `inclusionByARestrictedTableIsApplied`.
  `viewThatCanShowMoreBecauseOfAFilteredTableIsRefused` has a harmful form of each.
