# Timestamps before 1970 in Trino's ORC files were one second late

- **Found by:** An independent tester of the file formats, on real clusters of 0.4.0.
- **Symptom:** `1955-05-05 10:00:00.000250` was read as `10:00:01.000250`.
- **Cause:** Writers round the seconds of a negative time up. Apache's divide milliseconds, and Trino's `TimestampColumnWriter` divides microseconds for a `TIMESTAMP` column. The reader corrected only fractions of at least 1 ms.
- **Fix:** `OrcTimestamps` takes the unit from the footer's writer ID. The ID 2, of Presto and of Trino's earlier releases, gets the same rule, for which no file was tested.
- **Cost:** None. A file that Trino wrote with its legacy writer identification cannot be recognized.
- **Test:** `OrcReaderTest.readsTrinosTimestampsBefore1970`.
