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
- **Late files:** A write that read the old rows and created its first file after that bound got only the warning, as did a denied listing. The name of each
  file now has the snapshot on which its write began, and the purge fails if the table lacks that snapshot. A denied listing fails it until the operator
  confirms `denied-listings`. A marker from the planning was rejected, since it costs each write a request, and stays after `EXPLAIN` or a failed planning.
  A purge beside a write that began before the erasure fails, and must be repeated. The tests are `anErasureFailsIfAnEarlierWriteCreatesItsFirstFileAfterIt`
  and `aPurgeThatMayNotLookForOpenWritesFailsUntilItIsConfirmed`, which replaces one that asserted only the warning.
- **A dropped table's own directory:** An independent tester found that the purge skipped the check there, although the collector keeps each write that has a
  file from after the drop. The check now covers those writes (`thePurgeOfADroppedTableInItsOwnDirectoryFailsWhileAWriteHasLaterFiles`). It first took the files
  that another catalog had committed for open writes, and now excludes the keys in the table's later versions.
- **Cost:** A purge lists the data directory and reads the ledger for each write. The files still stay: until `kill_query` or the checkpoint's
  end, or in an emptied cluster until an operator deletes them.
- **Test:** `IncompleteEvidenceTest.anErasureFailsWhileTheFilesOfAnEarlierWriteStay`, which replaces an expected failure that required the deletion,
  `thePurgeOfADroppedTableFailsWhileTheFilesOfAnEarlierWriteStay` and `aPurgeNamesTheFilesOfAWriteWithoutAnOutcome`.
