# A commit with a permanent error was repeated until its timeout

- **Found by:** An independent tester of table writes.
- **Symptom:** Partition columns whose names are equal in Avro gave EXCEEDED_TIME_LIMIT after 10 minutes, and an expiry with a damaged
  manifest COMMIT_OUTCOME_UNKNOWN.
- **Cause:** Every exception of a commit call means an unknown outcome, and the deletion of files is part of that call.
- **Fix:** Partition fields get names that differ in Avro. A permanent failure of the deletion is a warning of the committed expiry, and the
  error of `remove_orphan_files`. Avro's exceptions are FILE_CORRUPT. If PostgreSQL refuses a value or lacks a privilege for
  `outage-timeout`, the ledger records ICEBERG_COMMIT_REFUSED.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `PartitionFieldNameTest`, `FileOwnershipTest.aDamagedManifestEndsMaintenanceWithItsOwnOutcome`,
  `CatalogFaultsIT.rejectsACommitThatTheDatabaseAlwaysRefuses`.
