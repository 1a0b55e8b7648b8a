# An expiry added a dropped partition column to the table again

- **Found by:** A reading of the code.
- **Symptom:** After `expire_snapshots`, a table whose partition column another engine had dropped had a column `_dropped_2`.
- **Cause:** The expiry committed the metadata that the fix of
  [dropped-partition-column-revives-rows](dropped-partition-column-revives-rows.md) shows to the library.
- **Fix:** Its changes are applied to the table's own metadata.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `DeleteFileTest.expiryDoesNotRestoreADroppedPartitionColumn`.
