# A filter failed on a Glue table with a NULL partition

- **Found by:** An independent tester of the Hive connector, on real clusters of 0.4.0.
- **Symptom:** `=` or a range on an `int` or `date` key gave `HIVE_METASTORE_ERROR`, on the emulator moto.
- **Cause:** The fallback to an unfiltered listing caught only `InvalidInputException`, and the answer was `InvalidStateException`. Nor did `OperationTimeoutException` and `FederationSourceRetryableException`, which have status 400, count as outages.
- **Fix:** The fallback catches both, and the other two are repeated until the outage timeout.
- **Cost:** None. Not tested against AWS.
- **Test:** `GlueMetastoreTest`.
