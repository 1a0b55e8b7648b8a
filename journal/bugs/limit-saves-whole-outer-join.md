# A `LIMIT` saved the whole outer join below it

- **Found by:** An independent tester of the fix for [failing conditions](failing-condition-counts-as-match.md). No release had this bug.
- **Symptom:** A `LEFT JOIN` on a cast, of 5 million and 30,000 rows, with a filter and `LIMIT 10`, failed with `SPOOL_CAPACITY_EXCEEDED`. No value
  failed the cast.
- **Cause:** To raise every error before the limit stopped, the plan saved all rows of the join.
- **Fix:** `ErrorSearches` copies only the branches that have the failing rows, and makes them the right input of an anti join.
- **Failed attempts:** None.
- **Cost:** The rows are still saved if the search has an operator whose copy could have other rows, such as a random condition or a sum of doubles.
- **Test:** `GuardedExpressionTest.limitRaisesTheErrorOfAFailingKeyWithoutSavingTheJoin` and `EarlyStopFuzzTest`.
