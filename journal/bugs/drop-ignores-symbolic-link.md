# DROP TABLE left the files behind a symbolic link

- **Found by:** an independent tester of table writes.
- **Symptom:** The table's directory had been moved and linked. The drop deleted only one metadata file.
- **Cause:** `LocalStorage.listAllFiles` did not follow a link at its root, and the drop deleted the listing in place of the files that the
  metadata refers to.
- **Fix:** The listing follows a link at its root, which also corrects the checks of `catalog-log-end` and of an empty location. A drop
  always deletes the referenced files. An unreferenced file is deleted only if its real path is in the table's data or metadata directory,
  inside its real location.
- **Cost:** None.
- **Test:** `FileOwnershipTest.dropFollowsALinkedDirectoryAndKeepsUnrelatedFilesThere`.
