# Two evictions failed a query that had not filled the heap

- **Found by:** The list of known bugs, from a reading of the worker.
- **Symptom:** A task that was evicted twice failed its query.
- **Cause:** The worker guesses the cause of a full heap from allocation rates, and the leader trusted the guess.
- **Fix:** An attempt that has run beside another query reports `WORKER_MEMORY_CONTENTION`. It is isolated as before, and has all five attempts. Emptying a worker for the retry was rejected, since it can block a small cluster for hours.
- **Cost:** A task that does fill the heap can do so five times. A worker still exits if garbage collection takes 90% of 30 s.
- **Test:** `QueryIsolationTest.evictedTaskKeepsItsRetryBudget`, `WorkerTest.evictionTellsWhetherAnotherQuerySharedTheHeap`.
