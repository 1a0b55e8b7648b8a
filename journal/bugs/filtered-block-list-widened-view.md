# A filter on a list of exclusions widened a view of a denied table

- **Found by:** An independent tester of login and access rules.
- **Symptom:** A view with `NOT EXISTS (SELECT ... FROM blocked)` showed more rows to a user who had a row filter on `blocked`.
- **Cause:** A restriction applies inside every view and rule, and fewer exclusions give more rows.
- **Fix:** A rule, or a view of a denied table, is refused if it has such a table below `NOT` or on the right of `EXCEPT`.
- **Failed attempts:** None.
- **Cost:** An exclusion by an outer join or a count is not detected.
- **Test:** `RuleMeaningTest.conditionWithADeniedRenamedOrFilteredInputIsRefused`.
