# The manual's restore deleted the tables of a catalog with the same location

- **Found by:** A reader of the manual.
- **Symptom:** Two JDBC catalogs shared a `location`. After the restore of one on a real cluster, the other's tables had no files.
- **Cause:** The procedure replaced the whole `location`, but a backup has only the files of its own catalog.
- **Fix:** The procedure copies the backup over a shared location. No code deletes anything in a restore.
- **Failed attempts:** None.
- **Cost:** In a shared location, the files that were written after the backup stay.
- **Test:** `CatalogBackupTest.aRestoreIntoASharedLocationKeepsTheOtherCatalog`.
