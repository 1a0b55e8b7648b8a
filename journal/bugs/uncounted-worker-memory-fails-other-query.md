# Memory that no operator counts can fail another query

- **Found by:** The list of known bugs, from a reading of the worker.
- **Symptom:** A task that is evicted five times fails its query, although another query has filled the heap. If evictions free nothing and garbage collection takes 90% of 30 s, the worker exits.
- **Cause:** The JVM measures what a thread allocates, not what it retains, so the worker can evict the wrong attempt.
- **Fix:** After two memory failures, a task runs alone on a worker, so no other query can evict it. More task memory is no option, since it decides where the output's blocks end. On a cluster's only worker, short queries ran beside it and could evict it three more times, so they now wait during its last attempt. A worker evicts all of its attempts after 15 s of garbage collection, before it gives up after 30.
- **Second fix:** Memory that outlived its attempt still failed every later task, even one that ran alone, and a worker that exited stayed down. Now no attempt starts in a full
  heap. A heap that stays full for 2 s without an attempt, or for 30 s, makes the worker [restart its JVM](one-statement-takes-the-majority.md).
- **Open:** That restart costs the worker's other queries one attempt. The JVM cannot stop a thread or free a reachable object, and a worker that stayed would finish nothing.
- **Failed attempts:** The simulation's first test of this bug, `taskSurvivesEvictionsThatAnotherQueryCauses`, required success after five evictions. It cannot pass beside P5, which allows a
  task five attempts, and it is kept unchanged as an expected failure. It now fails earlier, since the third attempt waits over a minute for a worker of its own. Its first replacement evicted a task only beside another attempt, and so missed memory that outlives its attempt. The worker now avoids those evictions.
- **Cost:** The task waits for the reserved worker's attempts, and that worker's other threads idle. At most a quarter of the workers are reserved. Attempts wait while the heap is full, and
  each admission reads the heap's usage, which was not timed.
- **Test:** `WorkerHeapIT` fills the real heap of a cluster's only worker, by a leak and by a thread that never yields, and requires another query to succeed. Without the second fix, the leak failed a query and
  the other case did not end within 2 minutes. `QueryIsolationTest.taskThatIsEvictedBesideEveryOtherAttemptRunsAlone`, `taskSurvivesEvictionsThatShortQueriesCauseOnTheOnlyWorker` and `HeapGuardTest` have the rules.
  `HeapGuardTest.workerSurvivesAHeapThatIsFullOfUncountedMemory`, an expected failure, shows the restart.
