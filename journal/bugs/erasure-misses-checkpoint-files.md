# An erasure succeeded while a checkpoint kept the rows

- **Found by:** An independent tester of resumed queries.
- **Symptom:** The files of a failed, resumable `UPDATE` kept erased rows in the table's directory, and `purge_garbage` reported nothing.
- **Cause:** They are no garbage until the write has an outcome, and only its cluster knows the write.
- **Fix:** The purge lists the table's data directory, and reports the files of writes without an outcome in `FILES_KEPT`, as it does for
  files that another table uses.
- **Failed attempts:** None was built. The storage does not tell a checkpoint from a running `INSERT`, so failing or deleting would break
  every purge beside a load.
- **Cost:** A purge lists the data directory and reads the ledger for each write. The files still stay: until `kill_query` or the checkpoint's
  end, or in an emptied cluster until an operator deletes them.
- **Test:** `IncompleteEvidenceTest.aPurgeNamesTheFilesOfAWriteWithoutAnOutcome`.
