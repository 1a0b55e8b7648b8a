# One standby's broken connection deposed a healthy leader

- **Found by:** a reader of the code; an independent tester of the cluster reproduced it.
- **Symptom:** An election followed when one standby could not connect to the leader for a few seconds.
- **Cause:** `EarlyElection` looked only at its outgoing connection, and its election has no pre-vote.
- **Fix:** The leader's connections to this standby and to the other one must have closed too.
- **Failed attempts:** None.
- **Cost:** One request between the standbys before an early election.
- **Test:** `LogFaultTest.closedLinkOfOneFollowerKeepsTheLeader`.
