# `partition_filter` compared Hive's rounded timestamps

- **Found by:** An independent tester, by reading.
- **Symptom:** The filter `00:00:00.123` also added the partitions `.1226` and `.1234`, and a filter with microseconds was refused.
- **Cause:** The [stored values were exact](migrate-rounds-timestamp-partitions.md), but the selection still used the table as queries see it.
- **Fix:** An import reads its source with at least Iceberg's precision (`ColumnarTable.findUnroundedTable`).
- **Test:** `AdoptedPartitionValueTest.selectsPartitionsByTheirMicroseconds`.
