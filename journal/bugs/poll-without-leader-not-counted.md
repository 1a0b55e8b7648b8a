# A poll during a failover does not restart the client timeout (open)

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** With a timeout of 100 s, a client that polled at 0 s, 85 s and 180 s got `ABANDONED_QUERY`, since there was no leader at 85 s.
- **Cause:** Since [failover-restarts-client-timeout](failover-restarts-client-timeout.md), a new leader inherits the idle time, and no gateway reports the polls that it has answered.
- **Fix:** None was tried yet. A candidate is that the gateway repeats such a poll as a HEAD request; its test then belongs to the gateway.
- **Cost:** None, since nothing changed.
- **Test:** `FailoverTest.clientWhoseLastPollReachedNoLeaderKeepsItsTimeout`, an expected failure.
