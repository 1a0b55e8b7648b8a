# Each failover restarted the timeout of a query without a client (open for one minute)

- **Found by:** the promise check.
- **Symptom:** With a failover every 4 minutes, an abandoned query was live after 40 minutes.
- **Cause:** The time of the last request was the state of one leader.
- **Fix:** The leader logs `ClientIdle` for each 5 s without a request, and 0 after the next request. A new leader continues from
  there, and leaves the client a minute to reach it. All failovers together add at most that minute.
- **Failed attempts:** Rejected without a run: counting the time without a leader, in which a client cannot ask. With steps of a
  minute and a new minute from each leader, failovers under a minute apart, or a timeout below 2 minutes, still restarted the timer.
- **Open:** P3 allows no extension by a failover. A new leader without that minute passed `failoverDoesNotExtendTheClientTimeout`, which is an expected failure, but failed
  `requestThatAFailoverDelaysPastTheClientTimeoutKeepsTheQuery`: it abandoned a client that had asked in time and was still looking for the leader, which breaks P4. The leader cannot
  tell that client from one that has left, so the minute stays.
- **Cost:** One log record every 5 s for a silent client. Each failover drops up to 5 s of the idle time.
- **Test:** `FailoverTest.queryWithoutAClientEndsDespiteFailovers`, `frequentFailoversDoNotRestartTheClientTimeout` and
  `clientThatAsksJustWithinItsTimeoutSurvivesFailovers`.
