# A leader with a stalled disk kept its role

- **Found by:** an independent tester of the cluster.
- **Symptom:** While the leader's syncs did not return, no query got rows or an error, and `status` showed a healthy leader.
- **Cause:** Ratis commits only what the leader has synced, but its appenders keep sending heartbeats. Every deadline is itself a log record.
- **Fix:** `LeaderStallMonitor` gives up the term when a follower has had an entry for 15 s that the leader has not applied, or when the
  scheduler thread has not answered for 40 s. It first stops the heartbeats, which needs no lock and no disk. The process does not exit, and
  cannot win again while the disk stalls, since a candidate syncs its term first. A stall that the followers share does not count.
- **Failed attempts:** A deadline in `LogWriter` was rejected in design: it misses a leader that stalls before its first commit, and cannot
  tell a local stall from a shared one.
- **Cost:** One thread. Queries wait about 16 s. Nothing reports the stalled disk of a standby.
- **Test:** `LogFaultTest.stalledLeaderIsReplacedAndRejoins`. It replaces a simulation test, whose log has no Ratis.
  `leaderWithAStalledSchedulerIsReplacedAndItsPartialSnapshotIsDeleted` stalls the scheduler.
