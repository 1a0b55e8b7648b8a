# Memory that no operator counts can fail another query

- **Found by:** The list of known bugs, from a reading of the worker.
- **Symptom:** A task that is evicted five times fails its query, although another query has filled the heap. If evictions free nothing and garbage collection takes 90% of 30 s, the worker exits.
- **Cause:** The JVM measures what a thread allocates, not what it retains, so the worker can evict the wrong attempt.
- **Fix:** After two memory failures, a task runs alone on a worker, so no other query can evict it. More task memory is no option, since it decides where the output's blocks end. On a cluster's only worker, short queries ran beside it and could evict it three more times, so they now wait during its last attempt. A worker evicts all of its attempts after 15 s of garbage collection, before it exits after 30.
- **Open:** If a thread holds the memory and reaches no yield point, the worker still exits, and other queries lose one attempt. The JVM cannot stop a thread, and a worker that stays would finish nothing.
- **Failed attempts:** None was run.
- **Cost:** The task waits for the reserved worker's attempts, and that worker's other threads idle. At most a quarter of the workers are reserved.
- **Test:** `QueryIsolationTest.taskThatIsEvictedBesideEveryOtherAttemptRunsAlone`, `taskSurvivesEvictionsThatShortQueriesCauseOnTheOnlyWorker` and `HeapGuardTest.evictsEveryAttemptBeforeItExits`. The second replaces an expected failure that evicted the task even while it ran alone, which no other query can cause. None fills a real heap. `HeapGuardTest.workerSurvivesAHeapThatIsFullOfUncountedMemory`, an expected failure, shows the exit with injected measurements.
