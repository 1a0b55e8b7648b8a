# Hive's internal JSON keys gave rows of NULLs

- **Found by:** An independent tester of the Hive connector, on real clusters of 0.4.0, by comparison with Trino 483.
- **Symptom:** A line with the keys `_col0`, `_col1` and so on had NULL in every column.
- **Cause:** `JsonLineDecoder` skipped every key that is no column's name. Hive's SerDe and Trino bind these by position.
- **Fix:** For Hive's SerDe, an unknown key `_colN` stands for the N-th column of the partition, or the N-th field of a struct.
- **Cost:** `PartitionFormat` has a new component, which changes the `plan` format.
- **Test:** `HiveCatalogTest.bindsHivesInternalJsonKeysByPosition` and `OlderPartitionTest`.
