# EXPLAIN told a view-only reader about hidden rows

- **Found by:** The list of known bugs, from the limits in the manual.
- **Symptom:** The join order changed when hidden rows were inserted.
- **Cause:** The optimizer decides by statistics of whole tables.
- **Fix:** Such a reader gets only the list of tables. Planning without statistics was rejected, since it would slow every query of the view. Times and resource limits cannot be hidden without making every query take its worst case.
- **Cost:** A view-only reader sees no plan.
- **Test:** `joinOrderInExplainDoesNotDependOnHiddenRows`. `CatalogStatementTest.resourceErrorDoesNotDependOnHiddenRows` and `QueryReportTest.reportedTimesDoNotDependOnHiddenRows` are expected failures.
