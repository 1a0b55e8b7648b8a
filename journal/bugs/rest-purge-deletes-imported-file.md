# DROP TABLE on a REST catalog deleted an imported file

- **Found by:** an independent tester of table writes.
- **Symptom:** After `DELETE`, `expire_snapshots` and `DROP TABLE`, a file outside the warehouse that another table used was gone.
- **Cause:** Bobbin asked the server to purge if all live manifest entries were its own. The server also deletes the files of entries with
  the status DELETED.
- **Fix:** Bobbin never requests a purge. It drops the name and deletes through `DeletionGuard`, before the statement ends and again in the
  clean-up. The versions that were committed after planning are found in the metadata directory.
- **Cost:** `DROP TABLE` on a REST catalog needs the right to delete in the storage, as it does on the other types. `MoveRelation` has a new
  component (plan format 4).
- **Test:** `FileOwnershipTest.expiryAndDropKeepImportedFiles`.
