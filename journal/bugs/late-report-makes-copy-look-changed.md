# A result that waited for a new leader made a file's copy look changed

- **Found by:** An independent tester of the scheduler, from the code. It was not run on real processes.
- **Symptom:** Without a shared file system, a query on files that were copied just before it could fail with `FILE_CHANGED` after a failover.
- **Cause:** The leader compares a copy's age at the report with the query's age. A worker that repeated a result to a new leader kept the time of the first report.
- **Fix:** The repeated result has the worker's present time.
- **Failed attempts:** None.
- **Cost:** None. A report that is delayed in the network or in a paused leader still makes a copy look that much newer.
- **Test:** `WorkerTest.resultThatANewLeaderGetsHasTheTimeOfThatReport`.
