# Adoption stored Hive's timestamp partition values rounded to milliseconds

- **Found by:** An independent tester of the clients and connectors.
- **Symptom:** After `migrate` or `add_files_from_table`, the partition `2024-12-31 23:59:59.999999` was `2025-01-01 00:00:00`. 0.4.0 does the same.
- **Cause:** Adoption took the values that a scan shows, which are rounded to `hive.timestamp-precision`. The earlier check for truncated values saw no digit to cut.
- **Fix:** `HiveTable.listColumnarFiles` parses the metastore's text again without rounding, and refuses digits after the microseconds.
- **Failed attempts:** None.
- **Cost:** One more parse for each partition of an adoption, which no longer loads the footers for statistics; not timed.
- **Test:** `AdoptedPartitionValueTest`.
