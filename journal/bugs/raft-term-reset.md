# A damaged term file set the term below that of the log

- **Found by:** a tester who saw the reset after a restart on a full disk.
- **Symptom:** With an empty `raft-meta` on every coordinator, the terms started again at 0, below those of the stored entries. One reset
  alone is harmless, because the peers bound the term.
- **Cause:** `StorageRepair` wrote term 0.
- **Fix:** It writes the term of the last entry, and also replaces a lower one.
- **Cost:** None.
- **Test:** `RaftLogTest.termsKeepRisingAfterEveryMemberHasLostItsStoredTerm`.
