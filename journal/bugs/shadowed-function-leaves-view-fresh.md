# A shadowed function left a materialized view fresh

- **Found by:** An independent tester of materialized views.
- **Symptom:** After an earlier schema of `sql.path` got a function of the same name, the view stayed `FRESH` with the results of the old one.
- **Cause:** A refresh recorded only the function that it had found.
- **Fix:** It also records the names that it skipped, which need no access, and the path if a call had no schema.
- **Failed attempts:** None.
- **Cost:** A test of freshness lists the views of each skipped schema.
- **Test:** `MaterializedViewTest.functionThatNowComesFirstInThePathMakesItStale`.
