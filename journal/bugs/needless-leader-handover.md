# A leader handed over without need

- **Found by:** The developers of an earlier release, whose fix was reverted and lost. This trigger was found again by reading `ConnectivityMonitor`.
- **Symptom:** After all workers or all spool nodes were down, their return caused an election in three of five simulated timings.
- **Cause:** Two checks in a row had to find the leader degraded, so that nodes had time to reconnect. But an outage that all coordinators share satisfies both. One
  comparison then sufficed, and a returning node reaches the coordinators at different times.
- **Fix:** Two checks in a row must find a much better standby.
- **Failed attempts:** The first version failed `LogLossTest.queryWhosePlanIsLostHasAnUnknownOutcome`; the lost fix had also failed in that class. It asked the standbys at the start of
  a term, before any gateway has probed a new cluster. That drew one more random number in the simulation, and the test allows 100 ms for a client that picks coordinators at random. Delaying the first check of every
  term by one interval then exceeded the 4 s of `FailoverTest.leaderThatIsElectedWhileCutOffHandsOver`. Only a cluster's first leader now waits, and both tests are unchanged.
- **Cost:** A cluster's first leader that is cut off from its election hands over after 4 s instead of 2 s. Other handovers take as long as before.
- **Test:** `LeaderConnectivityTest.nodesThatReachAStandbyFirstAfterTheirRestartCauseNoElection`.
