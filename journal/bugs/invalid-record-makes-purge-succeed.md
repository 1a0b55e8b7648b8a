# purge_garbage succeeded although the table's record was invalid

- **Found by:** An independent tester of the changes to garbage collection.
- **Symptom:** After the truncation of a record, the purge deleted nothing and reported nothing.
- **Cause:** Invalid records were not selected, and a cached one counted as empty.
- **Fix:** The purge fails with `PURGE_INCOMPLETE`, unless a drop's intent shows that the record is another table's. The collector keeps
  such a record.
- **Failed attempts:** None.
- **Cost:** An invalid record of an expiry fails all purges of its catalog until an operator deletes it.
- **Test:** `IncompleteEvidenceTest.aPurgeFailsIfItsRecordIsInvalid`.
