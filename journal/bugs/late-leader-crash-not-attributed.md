# A query that stopped leaders late was never blamed

- **Found by:** A reader of the code.
- **Symptom:** In the simulation, a query that stops each leader 3 s after its resumption did so without end.
- **Cause:** A resumption counted as survived after 1 s.
- **Fix:** A longer observation alone would fail innocent queries, so `Suspicion` and `SuspectTrials` run an experiment with a control. After eight short terms without progress, each leader first runs without the query for four times as long. A failover in that period clears it, and only eight failovers in a row during its trial fail it. Failovers at a fixed interval always clear it; at random intervals, a trial fails with a calculated probability of at most 0.12. The wait before the last early resumption now also exceeds the previous term.
- **Failed attempts:** Failovers during the trial of one query first counted against all others, which became suspects with long control periods.
- **Cost:** A query without progress through eight short terms waited for up to 4 minutes, and [now 45 s](suspect-suspended-for-minutes.md). A cause that takes over a minute, or that acts through an attempt that is already running, is not identified. The log has two new records.
- **Test:** `QueryIsolationTest`.

## Causes that take over a minute

The limit of one minute on a counted term is gone. It dated from control periods of four times the term, and a suspension now ends after 45 s.
A query with one long task thus becomes a suspect after any eight failovers, and starts no new attempt for 45 s. Removing the limit alone failed
`SuspectTrialsTest.slowPlanningIsResumedWithinAMinuteOfEachRegularFailover`: one query's trial erased the term length that protects another's deferred
resumption. That length is now kept. The test is `queryThatStopsEveryLeaderOverAMinuteAfterItsResumptionFails`.

## Causes that act through a running attempt (open)

While the attempt runs, leaders that stop because of it and leaders that are killed at the same times write the same log. Only a control term without
the attempt can tell them apart. That cancels the attempts of innocent queries, which P4 promises to continue, and a task that is longer than
eight terms would never finish. `queryWhoseRunningAttemptStopsEveryLeaderFails` is an expected failure. An exception or an exhausted heap
while the scheduler handles the attempt's report does fail only its query, so what remains is a crash of the JVM or an endless loop there.

**Failed attempt:** A new leader canceled the attempts of each suspect that awaited its trial. Under a failover every 30 s, an innocent task of 10 minutes then
had not finished after 20 minutes, and the expected failure still failed. `longTaskKeepsItsAttemptThroughRegularFailovers` now tests that promise.
