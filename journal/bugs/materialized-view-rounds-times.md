# A materialized view rounded times

- **Found by:** An independent tester of object storage and exports, as the same mistake as [that of exports](export-rounds-nanosecond-times.md).
- **Symptom:** A fresh view returned `TIME '23:59:59.9999999'` as 00:00:00, and `TIMESTAMP '2020-12-31 23:59:59.999999999'` in the year 2021. Its query, and a
  plain view, keep the digits.
- **Cause:** The query's result was cast to the types of the Iceberg table, which has microseconds.
- **Fix:** A value that the cast would change fails the refresh, and a read that runs the query, with the column and the remedy. That includes the
  parts of arrays, maps and rows. The check is by value, since Parquet files often have microseconds in a column of nanoseconds.
- **Failed attempts:** None. The lead was first dismissed, because the stored and the computed rows were rounded alike.
- **Cost:** Such a view needs a cast. A column of a higher precision costs one more cast and a comparison for each row; not timed.
- **Test:** `MaterializedViewTest.neverRoundsATime`.
