# A backup whose partial directory was deleted was published

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** An operator took a running backup for a killed one and deleted `DIRECTORY.partial`. The run recreated it, and exited with 0 without the
  earlier files.
- **Cause:** The run trusted its list of copied files.
- **Fix:** Each run works in a subdirectory of its own, with a marker file. It checks the marker and every copy before the rename.
- **Failed attempts:** None.
- **Cost:** One `stat` for each file.
- **Test:** `CatalogBackupTest.failsIfItsFilesAreDeletedBeforeItEnds`.
