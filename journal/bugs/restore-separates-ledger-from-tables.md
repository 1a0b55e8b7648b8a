# A write that was committing during a restore was applied twice or never

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** The coordinators stopped between the database's commit of an `INSERT` and its log entry. After a restore in an empty database the row
  existed twice. After the restore of an earlier backup, the statement succeeded without its row.
- **Cause:** The backup had the pointers, but not `bobbin_commits`.
- **Fix:** One transaction reads both. The ledger's rows name no catalog, so the script changes none. Where they differ from the backup, it adds a row
  under a key with a prefix of the catalog, which that catalog reads first: the backup's outcome, or a rejection.
- **Failed attempts:** Not built: a column for the catalog, which needs the right to alter the table, and which earlier releases would leave empty.
- **Cost:** The script has a line for each row of the ledger, and a restore adds a row for each later commit in the database.
- **Test:** `CatalogBackupTest.aCommitThatTheBackupHasIsNotRepeatedAfterARestore` and `aRestoreRevertsTheLaterCommitsOfOnlyItsCatalog`.
