# A JSON row with many optional structs is refused on a small heap

- **Found by:** An independent tester of the latest fixes. 0.4.0 reads the row.
- **Symptom:** A row of 500 kB with 15,000 events, each with one of 30 optional objects of 10 keys, fails with `GENERIC_INSUFFICIENT_RESOURCES` on a worker of 1 GB.
- **Cause:** Each field of a null struct has an entry in a vector, so it counts towards the [limit of nested values](hive-text-array-stops-worker.md). That limit
  leaves room for several rows and threads at once, because nothing counts their sum.
- **Fix:** None yet. The error names the remedies: a larger heap, or a declaration with fewer fields.
- **Failed attempt:** Counting such a field as an eighth of a value, not a half, let the row pass. A join over four files with rows just below the higher limit then
  exhausted the heap of two leaders of 1 GB. [Rows of a quarter of that size do so too](null-struct-sample-restarts-leaders.md), but one row would weigh four times as much.
- **Cost:** None.
- **Test:** `TextOrderTest.readsALongArrayOfObjectsWithOptionalStructs` is expected to fail.
