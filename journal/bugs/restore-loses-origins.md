# After a restore, a dump from 0.2.0 deleted the original's files

- **Found by:** A reader of the backup's code.
- **Symptom:** `DROP TABLE` in a dump from 0.2.0 deleted the upgraded original's files, after the original's warehouse was restored, or
  after another catalog's `catalog-rows.sql` ran in the dump.
- **Cause:** A backup omitted `.bobbin-origins`. Its script created `bobbin_origins` without rows for the database's other catalogs, and a
  missing row declares an original.
- **Fix:** A backup has the markers. The script fills an empty `bobbin_origins` with the statement that the first commit uses.
- **Failed attempts:** None.
- **Cost:** If an operator has deleted the table's only row, and another catalog is restored before the next commit, the row may have to be
  deleted again.
- **Test:** `CatalogBackupTest.aRestoreKeepsTheOriginMarkers` and `aRestoreDoesNotDeclareTheOtherCatalogsOfADumpOriginals`.
