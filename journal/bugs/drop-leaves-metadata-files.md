# DROP TABLE left old metadata files

- **Found by:** an independent tester of table writes.
- **Symptom:** After over 100 commits, a dropped table left metadata files, and its `location` could not be used again.
- **Cause:** The drop deleted the files in the table's metadata log, which has the last 100.
- **Fix:** It deletes every metadata file in the metadata directory that has the table's UUID.
- **Cost:** The start of each such file is read.
- **Test:** `FileOwnershipTest.dropDeletesMetadataFilesThatHaveLeftTheLogAndCommitsAfterItsStart`.
