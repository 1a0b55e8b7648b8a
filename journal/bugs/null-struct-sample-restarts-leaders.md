# A sample of JSON arrays of wide null structs restarts leaders

- **Found by:** A developer, following a lead of an independent tester of text files.
- **Symptom:** A join over four JSON files, each with six rows of 2,150 null structs of 1,900 fields, exhausted the heap of a leader of 1 GB and of its successor.
  Both restarted themselves, and the query failed. It was seen in one run; 0.4.0 was not run.
- **Cause:** Each row is below the [limit of nested values](hive-text-array-stops-worker.md), and a batch is bounded only by its text. `TableSampler` bounds each array, but
  here every field has its own.
- **Fix:** None, and no attempt was made. Dividing the sampler's bound by the number of fields would also empty the samples of wide Parquet structs, and so change plans.
- **Cost:** None.
- **Test:** `TextMisreadTest.boundsTheHeapOfASampleOfNullStructs` is expected to fail.
