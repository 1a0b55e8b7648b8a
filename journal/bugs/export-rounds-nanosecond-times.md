# A Parquet export rounded times to microseconds

- **Found by:** An independent tester of object storage and exports.
- **Symptom:** An export of a `time(9)` column merged distinct values, and wrote 23:59:59.999999999 as 00:00:00.
- **Cause:** `ParquetExportFormat` cast every `time` to `time(6)`, and that cast rounds modulo one day.
- **Fix:** A precision above 6 is written as `TIME(NANOS)`. A value with a fraction of a nanosecond fails the export, also for a `timestamp`, which the first fix still rounded.
- **Failed attempts:** None.
- **Cost:** A reader without `TIME(NANOS)` needs a cast to `time(6)` in the query.
- **Test:** `ExportTest.keepsTheNanosecondsOfATime` and `neverRoundsATimestamp`.
