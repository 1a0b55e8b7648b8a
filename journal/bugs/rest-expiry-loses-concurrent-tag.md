# A tag that raced with an expiry was not restored

- **Found by:** An independent tester of writes to Iceberg tables.
- **Symptom:** In a REST table with `write.metadata.delete-after-commit.enabled`, a tag that was created during `expire_snapshots` was lost if three
  commits followed before Bobbin got the response.
- **Cause:** The restoration reads the metadata file before the expiry, and the one of the statement's start. The server had deleted both.
- **Fix:** The expiry's request also sets that property to false, and the commit that restores references sets it back. Without the file of the start,
  a reference's age tells whether it was removed on purpose.
- **Failed attempts:** None.
- **Cost:** One more commit for each expiry of such a table. Files that leave the log in between stay until `remove_orphan_files`. After an abandoned
  expiry, the property stays false until the next one.
- **Test:** `RestMetadataDeletionTest.restoresATagAlthoughLaterCommitsTruncateTheMetadataLog`.
