# Durations were read as times of day

- **Found by:** An independent tester of the file connectors, on real clusters of 0.2.0.
- **Symptom:** 120 hours from fastparquet became `20:00:00`. Three bytes were read as a UUID.
- **Cause:** Neither conversion checked its input.
- **Fix:** Both fail with `FILE_SCHEMA_MISMATCH`. A time column can be declared as `bigint`.
- **Cost:** `24:00:00` of DuckDB is refused too.
- **Test:** `UnreadableColumnTest`.
- **End of day:** DuckDB can write `24:00:00`. The type `time` has no such value, and `00:00:00` would sort wrongly, so it is refused too. No fix
  is possible within that type, and none was attempted. `UnreadableColumnTest.readsTheEndOfDayWithoutADeclaration` is expected to fail.
