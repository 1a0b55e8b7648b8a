# Spark misread adopted Parquet timestamps in milliseconds

- **Found by:** An independent tester of writes to Iceberg tables.
- **Symptom:** After `migrate` of a file of DuckDB, Spark 4.1 showed 1970-01-20 for 2024-01-01 in a column with three distinct values, and a filter on
  a column of unique values kept 0 of 9,000 rows. Bobbin read both correctly. A rewrite by Spark would store the wrong values.
- **Cause:** Iceberg's specification stores timestamps in microseconds, and the validation only checked that Bobbin could read the file.
- **Fix:** The procedures refuse such a file with `FILE_SCHEMA_MISMATCH`.
- **Failed attempts:** The first check used an export of Bobbin's `timestamp(3)`, which Spark read correctly.
- **Cost:** Such files must be copied with `INSERT`. Tables that have adopted them are unchanged.
- **Test:** `AdoptionTest.refusesAFileThatWouldBeMisread`.
