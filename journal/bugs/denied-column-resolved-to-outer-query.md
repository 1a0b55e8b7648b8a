# Behind `*`, a denied column resolved to an outer query

- **Found by:** An independent tester of login and access rules.
- **Symptom:** Denying `members.region` turned `region IN (WITH m AS (SELECT * FROM members) SELECT region FROM m)` into `region IN (region)`, so
  a filter and a view showed every row. A `SELECT *` view of such a table also named the denied column in `VIEW_IS_STALE`.
- **Cause:** A denied column was a hidden field, which a sub-query in FROM does not pass on.
- **Fix:** An unqualified name of a denied column never resolves to an enclosing query. A rule, or a view of a denied table, cannot have a `*`
  that covers one.
- **Failed attempts:** None.
- **Cost:** Such texts must list their columns.
- **Test:** `RuleMeaningTest.deniedNameDoesNotResolveToAnOuterQuery` and `conditionWithADeniedRenamedOrFilteredInputIsRefused`.
