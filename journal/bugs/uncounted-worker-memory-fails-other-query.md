# Memory that no operator counts can fail another query (open)

- **Found by:** The list of known bugs, from a reading of the worker.
- **Symptom:** A task that is evicted five times fails its query, although another query has filled the heap. If evictions free nothing and garbage collection takes 90% of 30 s, the worker exits.
- **Cause:** The JVM measures what a thread allocates, not what it retains, so the worker can evict the wrong attempt.
- **Fix:** None beyond [the five attempts](evictions-fail-other-query.md). Without a limit, a task that does fill the heap would be retried without end.
- **Failed attempts:** None was run.
- **Cost:** None.
- **Test:** `QueryIsolationTest.taskSurvivesEvictionsThatAnotherQueryCauses`, an expected failure. It injects the evictions, and does not fill a real heap. `HeapGuardTest.workerSurvivesAHeapThatIsFullOfUncountedMemory`, another one, shows the exit with injected measurements.
