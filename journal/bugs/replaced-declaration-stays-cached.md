# A replaced _schema.json was not read again

- **Found by:** An independent tester of the files connector, on real clusters of 0.4.0.
- **Symptom:** After the local declaration of a table with `partitionColumns` was replaced by one of equal size and modification time, a column kept its earlier type.
- **Cause:** The cache's key came from `describeFile`, whose version lacks the status change time that a listing has.
- **Fix:** `LocalFileVersions.describeListedFile` gives the version of a listing.
- **Cost:** One more `stat` for each query.
- **Test:** `LocalFileVersionsTest.readsAReplacedDeclarationOfPartitionColumnsAgain`.
