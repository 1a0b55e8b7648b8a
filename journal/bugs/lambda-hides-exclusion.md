# A lambda, or a rank by a masked column, widened a view

- **Found by:** An independent tester of the latest fixes. The developer found the rank while reading the code.
- **Symptom:** A view of a denied table with `cardinality(filter(channels, c -> c = o.channel)) = 0` showed its excluded rows to a user with a filter on `o`.
  A view with `rank() OVER (ORDER BY masked) = 1` or `WITH TIES` was accepted, although a constant mask makes every row a tie.
- **Cause:** `ExclusionFinder` took a null from a lambda's body for a null argument, which makes the call null. It ignored a window's sort keys.
- **Fix:** That holds only for `any_match`, `all_match` and `none_match`. The result of `filter` is a subset, whose size may have a lower bound. A condition on a
  rank with ties is denied if a key is masked or, as a tester of this fix showed, an aggregate of a restricted table.
- **Failed attempts:** The [fix for harmless views](hierarchy-filter-is-denied.md) opened two more forms, which the same tester found: a row that is cast to JSON, and a
  `coalesce` whose arguments a full join equates on one side. Only casts between rows, and keys from both inputs, now count.
- **Cost:** A condition on the result of another function whose lambda reads a filtered table after an outer join is denied, as in
  `reduce(...) > 0`. So is one on a rank whose masked key follows a unique one.
- **Test:** `RuleMeaningTest.viewThatCanShowMoreBecauseOfAFilteredTableIsRefused` and `viewThatExcludesNothingByAFilteredTableIsApplied`.
