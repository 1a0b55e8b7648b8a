# A restore overwrote the catalog of another PostgreSQL schema

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** For a catalog with `currentSchema`, `catalog-rows.sql` replaced the rows of a catalog of the same name in `public`, and missed its own.
- **Cause:** The script named no schema.
- **Fix:** The backup reads the schema of each of the three tables, and the script selects it, and creates it if it is missing.
- **Failed attempts:** None.
- **Cost:** Scripts of earlier backups need `PGOPTIONS=--search_path=SCHEMA`.
- **Test:** `CatalogFaultsIT.aRestoreChangesOnlyTheDatabaseSchemaOfItsCatalog`.
