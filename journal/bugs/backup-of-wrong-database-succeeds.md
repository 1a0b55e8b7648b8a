# The backup of a wrong database succeeded with no tables

- **Found by:** An independent tester of the operator's tools, from the code; reproduced with the command.
- **Symptom:** With the URI of an empty PostgreSQL database, `back-up-catalog` reported 0 tables and exited with 0.
- **Cause:** It connected as a coordinator does, which creates a missing catalog. Only a missing directory or SQLite file was refused.
- **Fix:** It requires a table, a schema or an origin row of the catalog, and creates nothing. That also covers a wrong `jdbc.catalog-name`.
- **Failed attempts:** None.
- **Cost:** A catalog that nothing has written to has no backup.
- **Test:** `CatalogBackupTest.refusesADatabaseWithoutTheCatalog`, `CatalogFaultsIT.aBackupNeedsTheCatalogAndRestoresNamesInAnyEncoding`.
