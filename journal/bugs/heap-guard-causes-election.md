# The planning heap guard's collection caused an election

- **Found by:** The developers.
- **Symptom:** A statement whose planning nearly filled the heap was stopped, but an election could precede that.
- **Cause:** The guard requested a full collection. On busy cores it paused the leader for up to 1.0 s with a 512 MB heap, and 2.1 s with 2 GB.
- **Fix:** Coordinators run that collection concurrently. It only marks, so the guard judges the heap after the nine collections that free the garbage, or at once from 80%. With 512 MB on busy cores, the longest pause was then 0.34 s.
- **Failed attempts:** With the JVM option alone, the guard counted marked garbage as live, and stopped a statement after 14 s instead of 21.
- **Cost:** At 80% the guard can count garbage, and stop a statement that might have fitted.
- **Test:** `PlanningMemoryTest.concurrentCollectionIsJudgedAfterItHasFreedItsGarbage`, `ConfigurationSchemaTest.collectionThatPlanningRequestsDoesNotPauseTheCoordinator`.
