# A restore let `DROP` delete a registered table's files

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** After a backup and a restore, dropping and purging a registered table deleted the files of its original catalog.
- **Cause:** The backup omitted `.bobbin-garbage/.protected`, and the restore replaces the location.
- **Fix:** The backup copies the lists after its last checkpoint. They precede their commits, so none is missed.
- **Failed attempts:** None.
- **Cost:** Earlier backups lack the lists.
- **Test:** `CatalogBackupTest.aRestoreKeepsTheListsOfProtectedFiles`.
