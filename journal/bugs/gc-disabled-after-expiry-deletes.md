# gc.enabled=false did not stop recorded garbage

- **Found by:** An independent tester of garbage collection.
- **Symptom:** The files of an earlier expiry or orphan removal were deleted although the table had the property by then.
- **Cause:** It was tested only when the record was written.
- **Fix:** The garbage waits while a catalog has or retains the table with that property. The record of such a table's drop removes its
  earlier records.
- **Failed attempts:** None.
- **Cost:** One more read of the table's metadata file, if it has the property or a name mapping.
- **Test:** `IncompleteEvidenceTest.keepsExpiredFilesOnceTheirTableForbidsDeletion`.
