# One worker without the mount failed every query

- **Found by:** an independent tester of release 0.2.0.
- **How it showed:** Each query with a task on that worker failed at once with `FILE_MISSING`. Its
  [writes](unmounted-worker-loses-insert.md) broke tables, and a [coordinator](unmounted-coordinator-forks-catalog.md) in that state forked
  the catalog.
- **Cause:** `TaskTransitions.endAttempt` took one worker's report of a missing file for final.
- **Fix:** Such an attempt is retried on other workers, and counts toward the quarantine. The query fails with `FILE_MISSING` when the retry
  budget is used up.
- **Cost:** A query whose file is really missing fails after five attempts, whose delays add up to 2.7 s.
- **Test:** `RetryTest.missingFileFailsTheQueryOnlyIfOtherWorkersMissItToo`.
