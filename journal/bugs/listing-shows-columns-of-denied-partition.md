# Listings showed the columns of a denied partition

- **Found by:** An independent tester of the clients and connectors.
- **Symptom:** `DESCRIBE`, `SHOW CREATE TABLE`, `information_schema` and JDBC showed the columns and comments of a PostgreSQL partition whose table a rule denies or
  restricts. The same held for an Iceberg table that is denied by its name before another engine's rename.
- **Cause:** A table's ancestors and original name were checked only when it was opened, which a read of its definition avoids.
- **Fix:** Each read of a definition asks the catalog for them (`Catalog.findTableOrigin`). A listing omits the columns, and a statement that names the table is
  denied. The table's name is still listed, since the rules allow that name.
- **Failed attempts:** None.
- **Cost:** For a user to whom a limiting rule of the catalog may apply, each definition of a PostgreSQL or Iceberg table is loaded twice; not timed.
- **Test:** `PostgresCatalogIT.theColumnsOfADeniedPartitionAreNotListed` and `RuleMeaningTest.columnsOfATableThatItsOriginalNameDeniesAreNotListed`.
