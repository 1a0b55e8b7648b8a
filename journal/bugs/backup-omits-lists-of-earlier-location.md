# Backups and REST commits missed the protected lists of an earlier location

- **Found by:** An independent tester of these fixes.
- **Symptom:** After a change of `location`, a backup lacked a registered table's lists, and a REST server deleted its original metadata files.
- **Cause:** Both read only the lists in the present location.
- **Fix:** They also read those in `bobbin.registered-in` and in the directories above the table, as the collector does.
- **Failed attempts:** None.
- **Cost:** One listing for each such directory.
- **Test:** `CatalogBackupTest.copiesTheListsOfAnEarlierLocation`,
  `RestMetadataDeletionTest.keepsTheMetadataFilesOfARegisteredTableUnderAnotherLocation`.
- **Linked locations:** Another tester found that neither leads to the lists of a table that 0.4.0 has registered outside the location. The backup
  now follows the catalog's links too (`copiesTheListsOfALinkedLocation`).
