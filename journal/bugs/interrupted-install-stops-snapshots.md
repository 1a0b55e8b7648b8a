# An interrupted snapshot installation stopped all later snapshots

- **Found by:** a reader of the code; an independent tester of the cluster reproduced it.
- **Symptom:** After a leader died between two chunks of a snapshot, the receiver's log grew without bound.
- **Cause:** Ratis pauses the state machine at each chunk and reinitializes it only after the last. A paused one publishes no snapshot.
- **Fix:** `SnapshotReceiver` resumes it after each chunk that completes no snapshot. It deletes partial files when the next installation
  starts, or after 30 s.
- **Failed attempts:** Resuming at the next applied entry was rejected in design: it races with the last chunk, after which Ratis asserts the pause.
- **Cost:** None.
- **Test:** `LogFaultTest.followerTakesSnapshotsAfterAnInterruptedInstallation`, `nextInstallationDeletesThePartialSnapshot` and
  `leaderWithAStalledSchedulerIsReplacedAndItsPartialSnapshotIsDeleted`.
