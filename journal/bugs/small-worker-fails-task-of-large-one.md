# Small workers failed a task that a large one could run

- **Found by:** An independent tester of the core.
- **Symptom:** After two workers of 320 MB had joined one of 1 GB, a query failed with `EXCEEDED_LOCAL_MEMORY_LIMIT`, even while its attempt on the large worker was healthy.
- **Cause:** A retry after an exhausted heap went to the largest of the workers that were otherwise acceptable. That excluded a large one that was silent or already ran the task.
  Two such failures on any workers failed the query.
- **Fix:** The task gets only workers with the most memory of all active ones. While a larger one is absent, each retry waits up to `query.unavailable-timeout`. Failures on smaller
  workers count only toward the five attempts.
- **Failed attempts:** Waiting only for a suspected worker ended after 18 s in the simulation, when its connection was closed.
- **Cost:** For 15 minutes after the largest worker has left for good, a task that fits on no other fails after up to 8 minutes instead of at once.
- **Test:** `QueryIsolationTest.taskThatExceedsSmallWorkersWaitsForASilentLargeOne` and `taskThatExceedsSmallWorkersFailsIfTheLargeOneStaysSilent`.
