# A fast-forward undid a rollback that the snapshot log did not show

- **Found by:** An independent tester of these fixes.
- **Symptom:** After an expiry, or for snapshots that `main` had gained by a fast-forward, the check of
  [fast-forward-undoes-rollback](fast-forward-undoes-rollback.md) passed.
- **Cause:** It read only the entries of the snapshot log.
- **Fix:** A rollback stores the oldest snapshot that it removes in a table property, and the check includes the ancestors of the log's entries.
- **Failed attempts:** None.
- **Cost:** Another engine's rollback is recognized only while the log shows it.
- **Test:** `IcebergStatementsTest.aRollbackOutlastsTheSnapshotLog`.
