# Cached versions of a table with many schemas filled the heap

- **Found by:** An independent tester of heap exhaustion.
- **Symptom:** Sequential `INSERT`s into a table with 1,300 columns and 300 schemas failed, and restarted coordinators with a heap of 1 GB.
- **Cause:** The caches weighed a version only by its snapshots.
- **Fix:** The weight includes the fields of all schemas and partition specs, and the properties.
- **Failed attempts:** None.
- **Cost:** A version that outweighs a thirty-second of the heap is parsed again for each use. Not timed.
- **Test:** `MetadataCachesTest`.
