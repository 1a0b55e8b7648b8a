# Older partitions of a changed column had other values than in Trino

- **Found by:** An independent tester of the Hive connector, on real clusters of 0.4.0, by comparison with Trino 483.
- **Symptom:** After a change to `string`, timestamps had six fraction digits, booleans were in lower case, and a `char` kept its padding, so equalities lost rows. Other changes of text columns differed too.
- **Cause:** Parquet and ORC values went through SQL's `CAST`, and delimited text was parsed as the table's type.
- **Fix:** `HiveCoercions` formats booleans, timestamps and ORC's `binary` as Hive does. `OlderTypes` parses delimited text as the partition's type, and then converts it, at every depth. CSV and JSON are still parsed as the table's type, and so show the stored text.
- **Cost:** Not timed. A changed text column is parsed twice.
- **Test:** `OlderPartitionTest`.
