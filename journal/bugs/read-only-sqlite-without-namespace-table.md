# A read-only SQLite catalog without its table of schemas was unreadable

- **Found by:** An independent tester of the JDBC catalog's fix.
- **Symptom:** With `?mode=ro` and only `iceberg_tables`, a SELECT failed with SQLITE_READONLY. 0.2.0 reads that catalog.
- **Cause:** The fix of [new-jdbc-catalog-hides-views](new-jdbc-catalog-hides-views.md) creates the missing table, and accepted only
  PostgreSQL's refusals.
- **Fix:** It accepts SQLite's too.
- **Cost:** None.
- **Test:** `JdbcPointerStoreTest.readsAReadOnlyDatabaseWithoutTheTableOfSchemas`.
