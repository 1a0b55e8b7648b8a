# EXPLAIN told a view-only reader about hidden rows

- **Found by:** The list of known bugs, from the limits in the manual.
- **Symptom:** The join order changed when hidden rows were inserted.
- **Cause:** The optimizer decides by statistics of whole tables.
- **Fix:** Such a reader gets only the list of tables. Planning without statistics was rejected, since it would slow every query of the view.
- **Why times and resource errors stay:** A row must be read to learn that a filter hides it. Take two tables with the same visible rows, of which
  one has any number of hidden ones. Their queries end at the same time only if the first waits as long as the second could take, which has no bound.
  A fixed deadline only turns that time into an error. The same holds for the memory of a view that aggregates before it drops groups. The client measures the time itself, so
  reporting none would not help. Only a copy of the visible rows, made outside the user's query, is independent of the others.
- **Cost:** A view-only reader sees no plan.
- **Test:** `joinOrderInExplainDoesNotDependOnHiddenRows`. `CatalogStatementTest.resourceErrorDoesNotDependOnHiddenRows` and `QueryReportTest.reportedTimesDoNotDependOnHiddenRows` are expected failures.
