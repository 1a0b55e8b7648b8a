# One damaged manifest list left a table's rows out of the backup

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** With one flipped bit in an old snapshot's manifest list, the backup had none of the readable table's data files, and named only that
  list.
- **Cause:** The second listing skipped only missing files, and threw again.
- **Fix:** One listing records the problem of each manifest list and manifest, and continues.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `CatalogBackupTest.copiesTheFilesOfATableWithADamagedManifestList`.
