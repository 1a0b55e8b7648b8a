# Spark misread adopted Parquet timestamps in milliseconds

- **Found by:** An independent tester of writes to Iceberg tables.
- **Symptom:** After `migrate` of a file of DuckDB, Spark 4.1 showed 1970-01-20 for 2024-01-01 in a column with three distinct values, and a filter on
  a column of unique values kept 0 of 9,000 rows. Bobbin read both correctly. A rewrite by Spark would store the wrong values.
- **Cause:** Iceberg's specification stores timestamps in microseconds, and the validation only checked that Bobbin could read the file.
- **Fix:** The statement's tasks copy such files, and its one commit adds the copies together with the other files. A copy's name has a hash of its
  source's location, so a second import of that file still fails with `ALREADY_EXISTS`.
- **Failed attempts:** The first check used an export of Bobbin's `timestamp(3)`, which Spark read correctly. The first fix refused such files, although
  pandas, DuckDB and Spark write them.
- **Cost:** The import reads and writes those files once, and the table stores their rows a second time. Not timed. Tables that have adopted them are unchanged.
- **Test:** `AdoptionTest.copiesOnlyTheFilesWithTimestampsInMilliseconds` and `addsACopyOfAFileOnce`.
