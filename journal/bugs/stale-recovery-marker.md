# An unneeded recovery request applied to a later fault

- **Found by:** an independent tester of the cluster.
- **Symptom:** `recover-coordinator` was run on a healthy coordinator. Much later that one restarted with a damaged file and elected a
  lagging peer, which lost committed entries.
- **Cause:** The request was deleted only once for each start.
- **Fix:** A coordinator that can vote deletes the request with a warning, and so does a start that finds damage.
- **Cost:** A request that precedes the start of a damaged coordinator must be repeated.
- **Test:** `RaftLogTest.recoveryRequestIsDiscardedByAMemberThatNeedsNone` and `recoveryRequestDoesNotCoverLaterDamage`.
