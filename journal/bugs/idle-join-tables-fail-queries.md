# The idle join tables of other queries failed valid joins

- **Found by:** An independent tester of the core.
- **Symptom:** Sixteen users each ran a join whose table took 8% of a worker's heap. Nine failed with `EXCEEDED_LOCAL_MEMORY_LIMIT`, although each succeeded alone.
- **Cause:** The pool of shared inputs counted only estimates, which miss computed columns. The tables stayed loaded between their stages' tasks, and nothing freed them in a full heap. A retry that ran
  alone therefore met all of them, and its failure counted as its own.
- **Fix:** The worker measures the loaded shared inputs. Each admission frees the idle ones if the sizes exceed the pool, and so does the heap guard before it evicts an attempt.
- **Failed attempts:** The first version also admitted stages by their measured sizes, which [made short joins wait](short-join-waits-for-underestimated-table.md). Freeing the tables at the end of each
  attempt was rejected without a run, since a stage that exceeds the pool alone would build them for every task.
- **Cost:** Underestimated stages build their tables again. They can still start together and be evicted: in two runs of the tester's case, all 16 queries succeeded in 38 and 36 s, with 17 and 23 failed
  attempts. The effect on other workloads was not measured.
- **Test:** `WorkerTest.idleSharedInputsAreFreedOnceTheirRealSizeExceedsThePool` and `fullHeapFreesOnlyIdleSharedInputs`. The heap guard's call has no test of its own.
