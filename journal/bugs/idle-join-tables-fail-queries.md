# The idle join tables of other queries failed valid joins

- **Found by:** An independent tester of the core.
- **Symptom:** Sixteen users each ran a join whose table took 8% of a worker's heap. Nine failed with `EXCEEDED_LOCAL_MEMORY_LIMIT`, although each succeeded alone.
- **Cause:** The pool of shared inputs counted only estimates, which miss computed columns. The tables stayed loaded between their stages' tasks, and nothing freed them in a full heap. A retry that ran
  alone therefore met all of them, and its failure counted as its own.
- **Fix:** A stage counts with the size that its shared inputs have had on the worker, if that exceeds the estimate. Each admission frees the idle ones if the loaded sizes exceed the pool, and so
  does the heap guard before it evicts an attempt.
- **Failed attempts:** Freeing them at the end of each attempt was rejected without a run, since a stage that exceeds the pool alone would build its tables for every task.
- **Cost:** Underestimated stages now wait for the pool, and build their tables again, as correctly estimated ones do. The first attempts of such stages can still start together and be evicted:
  in the tester's case, all 16 queries succeeded in 44 s, with 3 failed attempts. The effect on other workloads was not measured.
- **Test:** `WorkerTest.idleSharedInputsAreFreedOnceTheirRealSizeExceedsThePool` and `stageWhoseSharedInputExceededItsEstimateWaitsForThePool`. The heap guard's call has no test of its own.
