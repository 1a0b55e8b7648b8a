# `migrate` accepted files with nanoseconds that the table could not read

- **Found by:** An independent tester, for ORC. Parquet's INT96 had the same fault.
- **Symptom:** The import succeeded. Queries then failed, and advised a `_schema.json`, which Iceberg tables lack.
- **Cause:** Neither footer declares a precision, and the readers refuse digits that the column's type lacks.
- **Fix:** An Iceberg `timestamp` column truncates them. An import from a source that shows nanoseconds is refused, since the two tables would differ.
- **Rejected:** Refusing every such file needs a scan of all its values, and would leave the tables that Spark has imported unreadable. A sample would miss some.
- **Test:** `AdoptionTest.readsNanosecondsAsMicrosecondsUnlessTheSourceShowsThem`.
