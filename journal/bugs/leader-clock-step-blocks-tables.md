# A step of the leader's clock blocked tables before the handover

- **Found by:** A tester of the fix of [leader-clock-ahead-blocks-tables](leader-clock-ahead-blocks-tables.md).
- **Symptom:** After a step forward of a leader's clock under load, a commit got the wrong time, and its table refused later writes.
- **Cause:** `ClockSkewMonitor` only started a handover, and the leader permitted commits until that had ended.
- **Fix:** `RaftLog` checks the clock for each entry. Once it is wrong, the log refuses all entries of that term, and so every registration and permit (8f3db405).
- **Cost:** One comparison of clocks for each entry, and a failover after a step. A commit that already has its permit is not stopped.
- **Test:** `RaftLogTest.leaderWithAWrongClockHandsOver`, which proposes an entry right after the step.
