# A filter on a list of exclusions widened a view of a denied table

- **Found by:** An independent tester of login and access rules.
- **Symptom:** A view with `NOT EXISTS (SELECT ... FROM blocked)` showed more rows to a user who had a row filter on `blocked`.
- **Cause:** A restriction applies inside every view and rule, and fewer exclusions give more rows.
- **Fix:** A rule, or a view of a denied table, is refused if it reads a filtered table or a masked column below `NOT` or a comparison of
  booleans, on the right of `EXCEPT`, or on the side of an outer join that it tests with `IS NULL`.
- **Failed attempts:** The first version refused every table whose rule had a mask, so one `optional` mask for all tables disabled every such
  view.
- **Cost:** An exclusion by a count, or by an outer join whose nulls another query level tests, is not detected.
- **Test:** `RuleMeaningTest.conditionWithADeniedRenamedOrFilteredInputIsRefused`.
