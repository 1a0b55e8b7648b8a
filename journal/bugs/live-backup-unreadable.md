# A backup that followed the manual lacked files

- **Found by:** an independent tester of release 0.2.0.
- **How it showed:** If a table was swapped, or compacted and expired, between the copy of the log and that of the tables, it failed with
  `FILE_MISSING` after a restore.
- **Cause:** The manual's order was safe only against appends. That for JDBC catalogs had the same fault.
- **Fix:** The command `back-up-catalog` replaces the procedure. It reads the catalog and copies the files that it refers to. If one has
  been deleted meanwhile, it reads the catalog again and copies the difference. It stores the log up to that moment, or a script of the JDBC
  catalog's rows.
- **Rejected:** A hold on deletions. Other engines and clusters of 0.2.0 would not obey it, and a forgotten hold would stop erasure.
- **Failed attempt:** The first version synced each file as it copied it. With slow syncs, a table that was expired continuously lost a
  file in each of 100 rounds. The syncs now follow the last round.
- **Cost:** Every backup is a full copy to a file system. Writers are not slowed by any lock.
- **Test:** `CatalogBackupTest`. The original script followed the old procedure. Its replacement runs the command while clients swap,
  compact and expire tables, and restores each backup.
