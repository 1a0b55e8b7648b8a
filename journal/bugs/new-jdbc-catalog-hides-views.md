# A coordinator took the views of a new JDBC catalog for tables

- **Found by:** An independent tester of recorded histories. Release 0.2.0 has the bug too.
- **Symptom:** Two clusters first used an empty PostgreSQL database at once. Until its coordinator restarted, one refused `CREATE VIEW` and
  listed the other's views as tables. The same followed when another engine migrated a catalog of schema version V0. After a failover, such
  a coordinator stored a planned view as a table.
- **Cause:** The Iceberg library creates `iceberg_tables` and adds the column `iceberg_type` in a later statement. The store looked for that
  column once.
- **Fix:** `JdbcTables` creates the table with the column in one statement, accepts that a concurrent creation wins, and adds a missing
  `iceberg_namespace_properties`. Only the column's presence is cached. Without it, each read looks for it again after its query.
- **Deletions:** No file was at risk. The guard saw such a view as an unreadable table, and keeps all files in directories that overlap one.
- **The same mistake:** `JdbcOrigins` remembered a denied write and an outage of the warehouse, so commits after a `GRANT` or after the outage
  recorded no origin, and a dump of that time could count as the original. It now asks for the privilege at each commit, and searches again
  when a commit has a metadata file in the catalog's `location`.
- **Failed attempts:** None. Migrating an empty V0 catalog was rejected: V0 is the library's default, and its older clients would list views
  as tables. If 0.2.0 or another engine is killed between its two statements, the error of `CREATE VIEW` names the missing one.
- **Cost:** One more query for each read of a V0 catalog, and for each commit of a user without the rights to `bobbin_origins`.
- **Test:** `JdbcPointerStoreTest`; `CatalogFaultsIT.clustersThatCreateACatalogConcurrentlyStoreViews` and
  `theFirstCommitAfterAGrantRecordsTheOrigin`.
