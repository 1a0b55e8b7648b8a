# A recovery gives up a peer after one failed probe

- **Found by:** `RaftLogTest.twoDivergedDisksFromBeforeARecoveryDoNotReplaceTheRecoveredLog`, once, on an overloaded machine.
- **Symptom:** Two coordinators started with a recovery request. The log got two new IDs within 0.6 s, and a running member exited to discard its log.
- **Cause:** By the code, a request that exists at the start took effect after the first round of probes. A peer that was slow or still starting counted as missing.
- **Fix:** `StartupProof` probes a silent peer for 3 s first.
- **Test:** `RaftLogTest.recoveryAtStartupWaitsForASilentPeer`.
