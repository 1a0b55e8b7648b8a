# Two dropped tables with each other's files could not be purged

- **Found by:** An independent tester of the changes to garbage collection.
- **Symptom:** Each purge failed, and named the other table. This was a regression of
  [deferred-deletion-blocks-undrop](deferred-deletion-blocks-undrop.md).
- **Cause:** A failed purge no longer ended the retention, so each table retained the files of the other.
- **Fix:** A purge that waits for another dropped table leaves a request marker, which has no effect by itself. A later purge that waits for
  a table with such a marker ends that table's retention.
- **Failed attempts:** None.
- **Cost:** That also happens without a cycle, if a table in the middle of a chain of imports was purged first.
- **Test:** `IncompleteEvidenceTest.twoDroppedTablesThatUseEachOthersFilesCanBePurged`.
