# A fresh materialized view hid a write conflict

- **Found by:** An independent tester of materialized views.
- **Symptom:** `CREATE OR REPLACE TABLE t AS` a query of a fresh materialized view of `t` succeeded beside an acknowledged `INSERT`, whose row was
  then gone. A query could also see two versions of a source.
- **Cause:** The test of freshness loaded the sources outside the cache of the statement. They were missing from its read tables, from which the
  conflict checks come.
- **Fix:** That test loads tables and materialized views through the analysis context, which records the tables as read.
- **Failed attempts:** None.
- **Cost:** Such a write can now fail with `TRANSACTION_CONFLICT`, as it does through a plain view.
- **Test:** `MaterializedViewTest.writeThatReadsItsTargetThroughFreshRowsConflictsWithAnotherWrite`.
