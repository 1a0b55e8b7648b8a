# A view with new column types left a materialized view fresh

- **Found by:** An independent tester of materialized views.
- **Symptom:** After `CREATE OR REPLACE VIEW` with the same text stored another type, a dependent view stayed `FRESH` and returned 2.5 instead of 2.0.
- **Cause:** The version of a view omitted its stored columns.
- **Fix:** It includes them. The version of a materialized view now includes its definition, and a column that another engine renames invalidates the
  refresh.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `MaterializedViewTest.viewWithTheSameTextAndOtherTypesMakesItStale` and `MaterializedViewPropertyTest.renamedColumnInvalidatesTheRefresh`.
