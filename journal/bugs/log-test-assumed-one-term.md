# A test of snapshots failed on a loaded machine

- **Found by:** A run of the whole suite at a load of 170.
- **Symptom:** `RaftLogTest.largeSnapshotIsReplacedWhenItsQueriesHaveExpired` timed out while it waited for its query's registration.
- **Cause:** The test proposed each of two entries once. The log may drop an entry whose term ends, and the test's members have an election timeout of 300 ms. That run left no log, but a
  step-down before the proposal gives the same failure.
- **Fix:** The test proposes them again to each new leader, as it does its other entries. An entry that is lost within its term still fails it, and its limits are unchanged.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** The same one, which passed with that step-down.
