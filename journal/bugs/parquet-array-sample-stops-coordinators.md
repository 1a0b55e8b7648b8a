# The sample of a long Parquet list stops the coordinators

- **Found by:** An independent tester of the clients and connectors.
- **Symptom:** A join with a filter on an array column of 16 small files, each one list of 20 million elements, ended two coordinators of 1 GB.
- **Cause:** The sampler read 16 parts at once on threads without a size check, and shortened a value only after it was built.
- **Fix:** A sample's read fails at an array of 8 MB, and its part then counts as NULLs. Nested columns are read from one part at a time for each 512 MB of
  heap, and only until 32 MB of a part have been omitted.
- **Failed attempts:** None.
- **Cost:** On a small heap, the sample of a nested column in an object store takes up to 16 rounds of requests instead of one. Not timed.
- **Test:** `LargeRowTest.plansATableOfLongParquetListsWithASmallHeap`.
