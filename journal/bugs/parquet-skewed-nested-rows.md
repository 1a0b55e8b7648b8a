# A run of long arrays in a Parquet file exceeded the memory limit

- **Found by:** The list of known bugs.
- **Symptom:** A batch took the whole run, whatever its size.
- **Cause:** `NestedColumnReader` sized a batch by the average row of the row group.
- **Fix:** Each leaf decodes the repetition levels of its page ahead, and the batch ends where they exceed the leaf's share of bytes. A column that is read after the filters still decodes nothing until a row passes. `FilteringScan` then returns that batch in ranges.
- **Failed attempts:** None.
- **Cost:** One more pass over the levels of a large column, and a batch ends with each of its pages; not timed. One row is never divided.
- **Test:** `ParquetReaderTest.boundsABatchOfArraysThatAreFarLongerThanTheAverage`.
