# A fast-forward undid a rollback

- **Found by:** An independent tester of writes to Iceberg tables.
- **Symptom:** A bad load was rolled back in `main`. Publishing a branch from before the rollback brought it back.
- **Cause:** After a rollback, `main` is still an ancestor of the branch.
- **Fix:** The fast-forward fails if the snapshot log shows that `main` once had one of the snapshots that it would gain.
- **Failed attempts:** None.
- **Cost:** See [fast-forward-still-undoes-rollback](fast-forward-still-undoes-rollback.md).
- **Test:** `IcebergStatementsTest.aFastForwardNeverUndoesARollback`.
