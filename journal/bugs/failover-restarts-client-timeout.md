# Each failover restarted the timeout of a query without a client

- **Found by:** the promise check.
- **Symptom:** With a failover every 4 minutes, an abandoned query was live after 40 minutes.
- **Cause:** The time of the last request was the state of one leader.
- **Fix:** The leader logs `ClientIdle` for each whole minute without a request, and 0 after the next request. A new leader continues from
  there, and leaves the client at least a minute.
- **Failed attempts:** Rejected without a run: counting the time without a leader, in which a client cannot ask.
- **Cost:** Up to four log records for a silent client. Failovers that are less than a minute apart still restart the timer, as do all with
  a timeout below 2 minutes.
- **Test:** `FailoverTest.queryWithoutAClientEndsDespiteFailovers` and `clientThatAsksJustWithinItsTimeoutSurvivesFailovers`.
