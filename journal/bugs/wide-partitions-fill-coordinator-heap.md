# The partitions of a wide Hive table fill the leader's heap

- **Found by:** An independent tester of the Hive connector.
- **Symptom:** A scan of a table with 2,000 columns and 4,000 partitions stalled each leader with 1 GB in turn.
- **Cause:** Four replies of 500 partitions were decoded at once, and each partition repeats the columns.
- **Fix:** A request asks for at most 25,000 columns in all.
- **Failed attempts:** None.
- **Cost:** More requests for tables with over 50 columns: 334 instead of 8 for that table.
- **Test:** `ThriftMetastoreTest.requestsFewPartitionsOfAWideTableAtOnce`.
