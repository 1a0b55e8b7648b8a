# An infinite partition value made a Delta table unreadable

- **Found by:** An independent tester of the Delta Lake connector, on real clusters of 0.4.0.
- **Symptom:** Every query gave `DELTA_LAKE_INVALID_TABLE` for a table that deltalake had partitioned by a `double` with an infinite value.
- **Cause:** deltalake writes `inf`, which `TextValues` did not parse.
- **Fix:** `TextValues` accepts that spelling, as it does for CSV.
- **Cost:** None.
- **Test:** `DeltaCatalogTest.readsThePartitionValueThatDeltalakeWritesForInfinity`.
