# Two old coordinators erased a recovered log

- **Found by:** an independent tester of the log ID.
- **Symptom:** After a recovery, two coordinators returned with disks from before it. The third, which had every entry, exited and marked
  its log for deletion. Release 0.2.0 has no log ID and is not affected.
- **Cause:** `VoteGate` chose the log ID of the majority although a peer had a higher one, and `StartupProof` let any ID replace any other.
- **Fix:** A member votes only if the highest ID is its own and the majority's, and gives up its log only for a higher ID. The two old members
  do not delete their logs on the word of one peer: after an interrupted recovery, that peer can have the higher ID and fewer entries.
- **Cost:** If [both logs have diverged](two-disks-from-before-a-recovery-need-the-operator.md), the cluster has no leader until the operator empties the two old disks and runs `recover-coordinator`. The tester's script
  expected service without that step, so it was replaced with one that takes the step and checks the same results.
- **Test:** `RaftLogTest.twoDivergedDisksFromBeforeARecoveryDoNotReplaceTheRecoveredLog` and `VoteGateTest.majorityWithALowerLogIdGetsNoGate`.
