# The heap guard could fail a second statement for the first one's memory

- **Found by:** A reading of the code; a developer confirmed it with a unit test. Three runaway statements beside three other users did not show it on a real cluster.
- **Symptom:** A small planning job fails with `GENERIC_INSUFFICIENT_RESOURCES` just after a large one.
- **Cause:** An evicted job holds its memory until its thread ends. A check of `PlanningHeapGuard` in that interval found the heap still full, and evicted the largest of the remaining jobs.
- **Fix:** A check first waits for the end of the evicted jobs, for up to 5 s after the eviction. An evicted job evicts no other.
- **Failed attempts:** Rejected without a run: skipping the check while an evicted job exists, since that job may be blocked in a catalog while another fills the heap.
- **Cost:** Large planning jobs pause for up to 5 s after an eviction. If the evicted job holds its memory longer, they can still be evicted.
- **Test:** `PlanningMemoryTest.memoryThatAnEvictedJobStillHoldsFailsNoOtherJob`.
