# A full spool node could not compact its segments

- **Found by:** A tester of the fix of [repair-fills-spool-nodes](repair-fills-spool-nodes.md).
- **Symptom:** Nodes that a repair had filled stayed full after results had moved away from them.
- **Cause:** An object under 1 MiB frees its space only when its segment is compacted. A repair could take the space that the copy of a segment needs, and a segment was compacted only when half of it was deleted.
- **Fix:** Repairs leave 2% of a node, at most 256 MB (ea371e18). On a node over 80% full, a segment is compacted when an eighth of it is deleted (fbab2dfe).
- **Failed attempts:** The earlier compaction came first, and did not help a node without free space.
- **Cost:** Repairs have up to 2% less space, and a nearly full node compacts more. Not timed.
- **Test:** `NodeLifecycleTest.repairLeavesSpaceForCompaction` and `nearlyFullNodeCompactsAPartlyDeletedSegment`.
