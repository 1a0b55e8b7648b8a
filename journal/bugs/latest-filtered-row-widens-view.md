# The latest value of a filtered table selected other rows of a denied table

- **Found by:** An independent tester of the planner, for a latest status. The developer reproduced it for a maximum.
- **Symptom:** A view joined a denied table with `(SELECT max(day) FROM loads)`. A user with a row filter on `loads` got the rows of an earlier day, which the
  view shows to nobody else. A row filter with that condition did the same.
- **Cause:** `ExclusionFinder` accepted every match of a column with a chosen value, since the user may read that value. The column's rows are still hidden.
- **Fix:** A text is denied if it matches a column of a denied table, or of the rule's own table, with a maximum, a minimum or the first sort key of a
  top-N of a restricted table. Such a value may still select rows of a restricted or readable table.
- **Constants:** A tester of the clients and connectors also tested a latest status against `(SELECT 'granted')` and `UNNEST(ARRAY['granted'])`, which were taken
  for columns, since only `VALUES` counted as constant. The other operand must now be computed from a table's column.
- **Failed attempt:** Denying the match for every chosen value made the test below pass. It also denied the usual view of change data, which joins the latest
  version of each row to a dimension by a foreign key, and which a tester had [reported before](harmless-view-of-filtered-table-is-refused.md). That view
  is harmless if the filter keeps all versions of a row or none, and only the data shows that.
- **Closed later** by [a list of allowed uses](../restricted-tables-in-rules.md): a text that first selects the latest rows of a filtered table, and then matches their values with a denied table.
- **Cost:** `tenant = (SELECT max(tenant) FROM tenants)`, which relies on a filter that leaves one row, must become an `IN`.
- **Test:** `RuleMeaningTest.exclusionByAValueOfARestrictedTableIsRefused`, `viewThatCanShowMoreBecauseOfAFilteredTableIsRefused` and
  `latestRowOfAFilteredTableSelectsNoOtherRowOfADeniedTable`.
