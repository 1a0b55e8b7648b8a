# Columns of an ORC file without names had the values of their neighbors

- **Found by:** An independent tester of the Hive connector, on real clusters of 0.4.0, by comparison with Trino 483.
- **Symptom:** With matching by name, and after the table had lost its first column, each column of a `_colN` file had its left neighbor's values.
- **Cause:** `HiveColumnarFile` fell back to the column's position in the table instead of the partition.
- **Fix:** `PartitionFormat` keeps the names of the partition's columns. A file with more columns than its partition fails with `FILE_SCHEMA_MISMATCH`, since it is unknown which were dropped.
- **Cost:** The `plan` format changes. A table that matches by name and has lost only its last columns needs `orc.column.index.access=true`.
- **Test:** `OlderPartitionTest`.
