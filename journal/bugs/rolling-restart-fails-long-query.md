# Draining the last active worker failed its running query

- **Found by:** an independent tester.
- **Symptom:** A rolling restart of a cluster with one worker failed a query whose task outlasted `query.unavailable-timeout`, with
  `CLUSTER_UNAVAILABLE`.
- **Cause:** The timeout ran whenever no worker accepted new tasks.
- **Fix:** It does not run while a draining worker still has attempts.
- **Cost:** Queries wait for the longest task of that worker.
- **Test:** `RetryTest.queriesOutlastTheDrainOfTheOnlyWorker`.
