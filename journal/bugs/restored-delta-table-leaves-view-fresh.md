# A restored Delta table left a materialized view fresh

- **Found by:** An independent tester of materialized views.
- **Symptom:** After a Delta table was restored from a backup and loaded again, a view stayed `FRESH` with the sum of the undone load.
- **Cause:** The handle of a Delta table had only the number of its version, which the restored log used again.
- **Fix:** The handle also has the size and the storage version of the commit file.
- **Failed attempts:** None.
- **Cost:** A view becomes `STALE` when that file is copied or touched.
- **Test:** `DeltaCatalogTest.versionThatIsCommittedAgainAfterARestoreHasAnotherHandle`.
