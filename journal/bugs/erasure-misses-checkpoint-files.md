# An erasure succeeded while a checkpoint kept the rows

- **Found by:** An independent tester of resumed queries.
- **Symptom:** The files of a failed, resumable `UPDATE` kept erased rows in the table's directory, and `purge_garbage` reported nothing.
- **Cause:** They are no garbage until the write has an outcome, and only its cluster knows the write.
- **First attempt, which was no fix:** The purge lists the table's data directory, and reports the files of writes without an outcome in `FILES_KEPT`, as it does for
  files that another table uses.
- **Fix:** The purge fails with `PURGE_INCOMPLETE`, and names the directories, if such a write has a file from before the expiry. The table does not
  keep that time, so the bound is the modification time of its second-oldest snapshot's manifest list, or else of its metadata file. Later commits do
  not move it, so loads cannot fail every purge. For a dropped table in a directory that is not its own, the check precedes the deletion. The files
  are not deleted, since the storage does not tell a checkpoint from another cluster's running write.
- **What remains:** A write that read the old rows and creates its first file after that bound gets only the warning, as does a denied listing. A purge beside a write that
  began before the erasure now fails, and must be repeated.
- **Cost:** A purge lists the data directory and reads the ledger for each write. The files still stay: until `kill_query` or the checkpoint's
  end, or in an emptied cluster until an operator deletes them.
- **Test:** `IncompleteEvidenceTest.anErasureFailsWhileTheFilesOfAnEarlierWriteStay`, which replaces an expected failure that required the deletion,
  `thePurgeOfADroppedTableFailsWhileTheFilesOfAnEarlierWriteStay` and `aPurgeNamesTheFilesOfAWriteWithoutAnOutcome`.
