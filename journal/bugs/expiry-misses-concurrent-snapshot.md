# An expiry removed a concurrent snapshot without recording its files

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** An `INSERT` was committing while `expire_snapshots` was planned. A later erasure succeeded, and the inserted rows stayed in the storage.
- **Cause:** The expiry removed snapshots of its commit's base, but recorded the files of the version at its planning. A snapshot gets its time before its commit, so one from before the cutoff can be in the former alone.
- **Fix:** An expiry removes only the snapshots that the table had at its planning. The next expiry removes the others.
- **Failed attempts:** None.
- **Cost:** One more read of a metadata file if the table has changed since the planning. Not timed.
- **Test:** `ExpiryGarbageTest.aSnapshotThatIsAddedDuringAnExpiryStaysUntilTheNextOne`.
