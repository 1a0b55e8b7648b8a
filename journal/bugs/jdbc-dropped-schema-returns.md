# A dropped schema of a JDBC catalog returned

- **Found by:** an independent tester of release 0.2.0.
- **How it showed:** DROP SCHEMA and a concurrent CREATE TABLE both succeeded. Also, `DROP SCHEMA ... CASCADE` of a schema that existed only
  through its tables dropped them and then failed.
- **Cause:** The swap that adds a name did not require its schema.
- **Fix:** It checks the schema in its transaction. In PostgreSQL, an advisory lock orders that with the schema's removal. A schema that
  vanished with its last table counts as dropped.
- **Cost:** One more query for each new name, and two in PostgreSQL.
- **Test:** `JdbcPointerStoreTest.aNewNameRequiresItsSchema` and `dropsASchemaThatExistsOnlyThroughItsTables`.
