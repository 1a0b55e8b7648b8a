# A restarted coordinator waited for an entry that was never committed

- **Found by:** an independent tester of the cluster.
- **Symptom:** Two coordinators with intact disks elected no leader and reported no problem. `recover-coordinator` had no effect.
- **Cause:** `VoteGate` required the last entry of every peer, committed or not. The only peer with that entry died, and nothing probed again.
- **Fix:** A former leader omits the entries of its term that no follower acknowledged. A member probes until its own log satisfies its
  gate, and lowers the gate to what the peers report. If no connected member satisfies it, the member reports that and accepts the recovery
  command. That remains necessary if a leader answers a probe and dies before it has replicated its last entry or stepped down, which is
  [the case of two stopped coordinators](restarted-majority-has-no-leader.md).
- **Failed attempts:** A peer's commit index is no bound in general: it is not stored, and a leader may still count an old acknowledgement.
- **Cost:** Ten probes a second while a member catches up.
- **Test:** `LogFaultTest.entryThatNoFollowerAcknowledgedIsNotRequiredOfACandidate` and `recoveryCommandElectsALeaderWithoutAnUncommittedEntry`.
