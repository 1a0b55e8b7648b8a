# A listing omitted tables during an outage

- **Found by:** An independent tester of catalog faults.
- **Symptom:** With S3 down, `information_schema.columns` and `views` succeeded without rows.
- **Cause:** A listing skipped a table on any error.
- **Fix:** It skips only a table that is damaged, unsupported, or denied by the local file system.
- **Cost:** A table that S3 always refuses now fails the listings that include it, since that cannot be told from expired credentials.
- **Test:** `MetadataListingTest.outageFailsTheListing`.
