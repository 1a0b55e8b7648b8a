# DROP in a restored copy deleted the original's tables outside `location`

- **Found by:** A tester of the fixes in the Iceberg catalogs.
- **Symptom:** A JDBC catalog's backup was restored at another path. A table outside `location` worked there, and DROP deleted the
  original's files.
- **Cause:** A copy was recognized by a second metadata file at the related path, which such a table lacks.
- **Fix:** The backup records its original location. At another path, every table outside `location` is refused, and DROP removes only its
  name.
- **Cost:** A backup has the new file `original-location.txt`.
- **Test:** `CatalogBackupTest`.
