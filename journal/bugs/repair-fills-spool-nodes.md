# A repair filled all spool nodes but one

- **Found by:** An independent tester of the recorded history.
- **Symptom:** After a 10 s restart of one of three nodes that were 72% full of results, they were 17%, 100% and 100% full, and every query failed.
- **Cause:** Results are repaired whatever the space, the returning node deletes its surplus replicas, and nothing moved any back.
- **Fix:** `SpaceBalancer` moves results from nodes over 80% full to much emptier ones, in rounds, while no repair runs. A limit on repairs was rejected, since it leaves results on one replica.
- **Cost:** One more copy of each moved object. Queries lack space while the node is absent, and until the first moves end. More compaction on a node over 80% full. Not timed.
- **Second fix:** Moves of objects under 1 MiB raised the total use by 12%, since a segment was compacted only when half of it was deleted. An eighth now suffices on such a node (`NodeLifecycleTest.nearlyFullNodeCompactsAPartlyDeletedSegment`).
- **Third fix:** See [full-spool-node-cannot-compact](full-spool-node-cannot-compact.md).
- **Test:** `ResultDurabilityTest.resultsMoveBackAfterTheirRepairHasFilledTheOtherNodes`.
