# A leader with a wrong clock expired retained snapshots and blocked tables

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** With one leader 2 hours ahead, `now()` was wrong, an expiry ignored its retention, and each table that it wrote refused writes for 2 hours.
- **Cause:** `ClusterClock` covers only the log. Sessions and the Iceberg library read the system clock.
- **Fix:** A leader whose clock is over 30 s from the time that both peers have hands over, before it serves anything if it was just elected (`ClockSkewMonitor`). Passing a corrected time to every reader was rejected, since the library has no clock parameter. The leader stays if no peer can take over.
- **Second fix:** See [leader-clock-step-blocks-tables](leader-clock-step-blocks-tables.md).
- **Cost:** One more election whenever that coordinator wins one. An error that two coordinators share, or one while a peer has never answered, is not noticed.
- **Test:** `RaftLogTest.leaderWithAWrongClockHandsOver`. The tester's script waited for that coordinator to lead, so its replacement stops waiting after six failovers.
