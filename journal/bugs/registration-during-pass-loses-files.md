# A registration in a second catalog raced with the table's deletion

- **Found by:** An independent tester of the changes to garbage collection.
- **Symptom:** `register_table` and the purge of the first catalog both succeeded, and the registered table had no files.
- **Cause:** A pass reads the lists once, and the registration neither canceled it nor looked for a begun deletion.
- **Fix:** After it has written its lists, a registration does both, as an import does, and then checks that the metadata file still exists.
- **Failed attempts:** None.
- **Cost:** A registration lists the records of every catalog.
- **Test:** `PausedCoordinatorTest.aCollectionDeletesNoFileOfARegistrationInAnotherCatalog`.
