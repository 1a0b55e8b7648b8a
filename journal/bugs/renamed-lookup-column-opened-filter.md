# Renaming a column of a lookup table opened a row filter

- **Found by:** An independent tester of login and access rules.
- **Symptom:** After `user_regions.region` was renamed, the manual's example filter showed all rows. A view with that condition did the same.
- **Cause:** The lost name resolved to the filtered table, as SQL's scoping has it.
- **Fix:** In a rule, a sub-query that reads a table must qualify outer columns. Views correlate without qualifiers too often for that, so a view
  of a denied table is refused in the two forms that such a rename leaves: a sub-query that selects an unqualified outer column or only a function
  of one, and a value that is compared with itself.
- **Failed attempts:** None.
- **Cost:** A rule with an unqualified outer column fails until it is qualified.
- **Other forms in views:** `EXISTS (SELECT 1 FROM readers WHERE name = current_user AND region = 'EU')` tests the outer `region` once `readers` has lost
  that column, and its text and tables are then those of a valid correlated view. So a new view records its unqualified outer names, and is stale if it
  gains one (`renamedColumnOfASubqueryDoesNotOpenAView`). The first version recorded a set of unqualified names, and a tester of that fix
  opened views with a second use of a name and with a repeated alias. Each use now counts, as does a qualifier that a nearer table has. A view of an earlier release or another engine has no such record, and nothing can tell it from a
  valid one. `KnownViewIssuesTest.anOlderViewIsStaleIfASubqueryLosesAColumn` is expected to fail.
- **Test:** `RuleMeaningTest.conditionWithADeniedRenamedOrFilteredInputIsRefused`.
