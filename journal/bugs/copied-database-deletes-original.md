# A copy of a JDBC catalog's database deleted the original's files

- **Found by:** The developer of [restored-copy-deletes-original](restored-copy-deletes-original.md).
- **Symptom:** DROP or an expiry in a dump that was loaded elsewhere destroyed the original's tables.
- **Cause:** Nothing told the copy from the original.
- **Fix:** The first commit stores the database's ID, its address and the catalog's location in `bobbin_origins`. A catalog is a copy if
  its location differs, or both other values do. It deletes files only below a location of its own. The rows of
  `back-up-catalog` fit any database, at the same location. No fix is possible for a
  physical clone or those rows with the original's location: it has the same bytes and settings as the original after a failover or a
  restore, which must delete files. Nor for a dump without the row.
- **Failed attempts:** None. Comparing only the database's ID was rejected, since `pg_upgrade` and a restore in place would stop all
  deletions.
- **Cost:** One more table, which 0.2.0 ignores and a user without the right to create it goes without. After a real move of the database,
  files stay until the operator deletes the row.
- **Test:** `CopiedDatabaseTest`, `CatalogFaultsIT.onlyTheOriginalOfACopiedDatabaseDeletesFiles`.
