# A truncated decimal can exceed its column's precision (not a bug)

- **Found by:** An independent tester, from the code.
- **Symptom:** An INSERT of -99.99 into a `decimal(4,2)` column that is partitioned by `truncate(c, 10)` fails with
  `NUMERIC_VALUE_OUT_OF_RANGE`. On a cluster it had no effect, and filters with that value returned the right rows.
- **Cause:** The transform rounds down to -100.00, and the partition field has the column's type. The Iceberg library refuses to write
  that value to a manifest too.
- **Fix:** None. With any other partition value, other engines would prune the row.
- **Failed attempts:** None.
- **Cost:** Such a value needs a column with one more digit.
- **Test:** `IcebergWriterTest.refusesATruncatedDecimalBeyondItsPrecisionLikeTheIcebergLibrary`.
