# A repeated column GRANT exhausts a scan's retries

- **Found by:** An independent tester of the fixes for PostgreSQL.
- **Symptom:** Five complete scans failed with "replaced or altered". 0.4.0 was right.
- **Cause:** [The check of the catalog](postgres-attached-partition-breaks-snapshot.md) counts any update of a column.
- **Fix:** It skips the columns of relations that were locked before the snapshot, which can be neither altered nor attached.
- **Failed attempts:** None.
- **Cost:** One more round trip. A relation that the role cannot lock is still retried.
- **Test:** `PostgresCatalogIT.maintenanceAndAbortedChangesAfterTheSnapshotCauseNoRetry`.
