# A query that stopped leaders late was never blamed

- **Found by:** A reader of the code.
- **Symptom:** In the simulation, a query that stops each leader 3 s after its resumption did so without end.
- **Cause:** A resumption counted as survived after 1 s.
- **Fix:** A longer observation alone would fail innocent queries, so `Suspicion` and `SuspectTrials` run an experiment with a control. After eight short terms without progress, each leader first runs without the query for four times as long. A failover in that period clears it, and only eight failovers in a row during its trial fail it. Failovers at a fixed interval always clear it; at random intervals, a trial fails with a calculated probability of at most 0.12. The wait before the last early resumption now also exceeds the previous term.
- **Failed attempts:** Failovers during the trial of one query first counted against all others, which became suspects with long control periods.
- **Cost:** A query without progress through eight short terms waited for up to 4 minutes, and [now 45 s](suspect-suspended-for-minutes.md). A cause that takes over a minute, or that acts through an attempt that is already running, is not identified. The log has two new records.
- **Test:** `QueryIsolationTest`, with an expected failure for each of the two causes that are not identified.
