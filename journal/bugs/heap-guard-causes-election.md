# The planning heap guard's collection caused an election

- **Found by:** The developers.
- **Symptom:** A statement whose planning nearly filled the heap was stopped, but an election could precede that.
- **Cause:** The guard requested a full collection. On busy cores it paused the leader for up to 1.0 s with a 512 MB heap, and 2.1 s with 2 GB.
- **Fix:** Coordinators run that collection concurrently. It only marks, so the guard then causes the up to nine young collections that free the garbage, while the job waits. With 512 MB on shared cores, the longest pause was then 0.36 s.
- **Failed attempts:** With the JVM option alone, the guard counted marked garbage as live. Letting the job cause the later collections, and failing it at once from 80% of the heap, failed 53 of 100 large scans: in a repetition, 1,640 MB stayed in use although 831 MB were live.
- **Cost:** Large planning jobs wait for the collections. They leave more garbage than a full one, so the limit is 70% of the heap instead of 65%. A full collection that the JVM itself needs still pauses the leader.
- **Test:** `PlanningMemoryTest.concurrentCollectionIsJudgedAfterItHasFreedItsGarbage`, `ConfigurationSchemaTest.collectionThatPlanningRequestsDoesNotPauseTheCoordinator`.
