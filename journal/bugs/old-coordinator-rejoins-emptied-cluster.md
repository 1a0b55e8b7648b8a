# The log of an emptied cluster replaced the new one

- **Found by:** an independent tester of the cluster.
- **Symptom:** A coordinator that was down while its cluster was emptied returned with a higher term and won the election. A canceled INSERT
  committed, and a saved result disappeared.
- **Cause:** Nothing distinguished two logs of one cluster ID.
- **Fix:** The time of the first committed entry is the log's ID. It is stored in `format` and sent with every Raft call, and calls of
  another log are refused. A member whose peers both vote in another log marks its own as obsolete, exits, and restarts empty. A recovery
  without one member increments the ID, since that member's log may have diverged. A worker follows the leader of a newer log whatever its
  term. An ID chosen by the first leader before its first commit was rejected in design: two leaders of the first elections would disagree.
- **Cost:** `log` and `worker-control` are at version 4. A member that returns after a recovery loses its copy of the log and restarts once.
- **Test:** `RaftLogTest.logFromBeforeTheClusterWasEmptiedIsReplacedDespiteItsHigherTerm`,
  `memberThatReturnsAfterARecoveryGivesUpItsDivergedLog`, `VoteGateTest` and `WorkerTest.leaderOfANewerLogIsObeyedWhateverItsTerm`.
