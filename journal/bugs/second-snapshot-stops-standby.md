# A coordinator that got a second snapshot while loading one applied no entry again

- **Found by:** an independent tester.
- **Symptom:** A replaced coordinator was paused while it loaded the leader's snapshot. It later won an election and never served, so the
  cluster had no leader.
- **Cause:** Ratis's `StateMachineUpdater.reload` ends by setting its state to running, which overwrites the request to reload of an
  installation that ended meanwhile.
- **Fix:** `RaftRpc` refuses snapshot chunks until the previous snapshot is loaded, and the leader retries.
- **Cost:** None measured.
- **Test:** `DamagedLogTest.aFollowerCatchesUpIfASecondSnapshotIsSentWhileItLoadsTheFirst`.
