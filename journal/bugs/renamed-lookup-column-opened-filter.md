# Renaming a column of a lookup table opened a row filter

- **Found by:** An independent tester of login and access rules.
- **Symptom:** After `user_regions.region` was renamed, the manual's example filter showed all rows. A view with that condition did the same.
- **Cause:** The lost name resolved to the filtered table, as SQL's scoping has it.
- **Fix:** In a rule, a sub-query that reads a table must qualify outer columns. Views correlate without qualifiers too often for that, so a view
  of a denied table is refused in the two forms that such a rename leaves: a sub-query that selects an unqualified outer column or only a function
  of one, and such a column that is [compared with itself](self-comparison-is-refused.md).
- **Cost:** A rule with an unqualified outer column fails until it is qualified.
- **Other forms in views:** `EXISTS (SELECT 1 FROM readers WHERE name = current_user AND region = 'EU')` tests the outer `region` once `readers` has lost
  that column, and its text and tables are then those of a valid correlated view. So a new view records its unqualified outer names, and is stale if it
  gains one (`renamedColumnOfASubqueryDoesNotOpenAView`). The first version recorded a set of unqualified names, and a tester of that fix
  opened views with a second use of a name and with a repeated alias. Each use now counts, as does a qualifier that a nearer table has.
  Another tester opened views with a name that moved from a middle query to the outermost one, and with a new column that captured an outer name. So each
  use has its level, and the lists must be equal (`nameThatMovesToAnotherQueryLevelMakesAViewStale`).
- **Views without a record:** A view of an earlier release or another engine has none. Where it hides rows, it is now denied if one of its Iceberg tables
  has lost a column with one of its outer names, or if such a name is not combined with a column of its sub-query (`OuterNames`). Users who may read
  its tables still read it. Such a read loads the metadata of the view's Iceberg tables once more; not timed.
- **Failed attempt:** Denying every such view with an outer name closes the leak. But it denied 5 of the 22 TPC-H queries and 2 of the 103 TPC-DS texts,
  stored as views of denied tables, and 10 of the 11 ordinary correlations of the test. The present check denies none of them.
- **Closed later** by [refusing every unqualified name](../restricted-tables-in-rules.md#views-without-recorded-names): A sub-query that compared two of its own columns, such as `home = region`, becomes a valid correlation when it loses one. Only a
  schema history shows that, which a table of another format, a view or a recreated table lacks. A column that a sub-query's table gains leaves no outer name at all, so the
  text equals that of any uncorrelated view.
  `EarlierViewTest.comparedColumnThatIsLostWithoutAHistoryDoesNotOpenTheView` and `addedColumnDoesNotOpenTheView` show both.
- **Test:** `RuleMeaningTest.conditionWithADeniedRenamedOrFilteredInputIsRefused` and `EarlierViewTest`.
