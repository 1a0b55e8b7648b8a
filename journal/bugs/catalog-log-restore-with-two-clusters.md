# A running coordinator corrupted a restored catalog log

- **Found by:** an independent tester of release 0.2.0.
- **How it showed:** After an older log was restored and had grown again, a cluster that had not restarted returned wrong rows, and appended
  an entry that made the catalog unreadable.
- **Cause:** A reader checked only that the file of its last entry existed.
- **Fix:** It compares that entry with the one that it applied, on each read and again before the link, and replays the log if they differ.
  The manual now stops all coordinators for a restore.
- **Cost:** Each access reads one small file instead of testing for it. The stored format is unchanged.
- **Test:** `DirectoryPointerStoreTest.aRunningNodeReplaysALogThatWasRestoredAndHasGrownAgain`.
