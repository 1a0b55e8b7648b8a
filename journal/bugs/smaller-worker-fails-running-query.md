# Smaller workers that joined failed a running query

- **Found by:** An independent tester of the scheduler.
- **Symptom:** A query that was planned for a worker of 1 GB got `EXCEEDED_LOCAL_MEMORY_LIMIT` after two workers of 320 MB joined.
- **Cause:** A task that had run out of memory was retried on the least busy worker, whatever its memory, and a second such failure ends the query.
- **Fix:** That retry goes to a worker with the most task memory.
- **Failed attempts:** None.
- **Cost:** A task can still fail once on a small worker, and such retries then wait for the largest workers.
- **Test:** `QueryIsolationTest.taskThatExceedsASmallWorkerIsRetriedOnALargeOne`.
