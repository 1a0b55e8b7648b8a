# The check of the store's identity released SQLite's lock

- **Found by:** An independent tester of the gateway's fixes. It was a regression.
- **Symptom:** On a file system without creation times, `sqlite3 .backup` deleted the write-ahead log, and a kill then lost history.
- **Cause:** Setting the store's modification time opens and closes the file, which releases the process's POSIX locks.
- **Fix:** A separate file shows whether the file system has creation times.
- **Failed attempts:** None.
- **Cost:** An empty file, `creation-time.probe`.
- **Test:** `StoreRepairTest.findsTheCreationTimeWithoutModifyingTheFile`.
