# Row changes in format version 3 left position delete files

- **Found by:** an independent tester of table writes.
- **Symptom:** Each `DELETE`, `UPDATE` or `MERGE` left Parquet files that nothing referred to, and that blocked the table's `location` after
  a drop.
- **Cause:** The commit converts the tasks' position deletes to a deletion vector, but the clean-up kept all of the winners' files.
- **Fix:** The clean-up deletes them if the change's snapshot added deletion vectors. A drop deletes the Parquet files in the write
  directories of the table's snapshots.
- **Cost:** One more read of the table in the clean-up of a row change.
- **Test:** `FileOwnershipTest.cleanUpDeletesThePositionDeletesThatBecameAVector`.
