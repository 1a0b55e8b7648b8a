# Two recoveries of one log got the same ID

- **Found by:** an independent tester of the operator's tools.
- **Symptom:** A coordinator that had missed the second of two recoveries kept its log and later led. Acknowledged detached queries were lost.
- **Cause:** A recovery added one to the log ID, so both branches had the same ID and terms, and Raft took their entries as matching.
- **Fix:** The new ID is the time of the recovery, or a random increment if the clock is behind. The member with the lowest index takes it
  first, and so decides between two concurrent commands. A member no longer takes a peer's next ID unless the recovery covers its log.
- **Failed attempts:** None.
- **Cost:** If the later recovery's clock is behind the earlier one's time, the returning member waits until its directory is emptied.
- **Test:** `RaftLogTest.memberOfAnEarlierRecoveryOfTheSameLogGivesUpItsLog`.
