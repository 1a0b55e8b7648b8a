# Bobbin's commits made a REST server delete another catalog's metadata

- **Found by:** An independent tester of writes to Iceberg tables.
- **Symptom:** Another engine set `write.metadata.delete-after-commit.enabled` on a registered table. Two inserts later, the server had deleted the
  file that the original catalog points to.
- **Cause:** The property was checked only at the registration.
- **Fix:** A commit sets the property to false while the metadata log has a protected file, and the first commit after that sets it back.
- **Failed attempts:** Not built: registering a copy of the metadata file, which does not protect the tables that are already registered, and refusing
  the commit, which stops the table's writes.
- **Cost:** Each commit to a table with that property reads the catalog's lists of protected files. Another engine that sets the property and commits
  enough times before Bobbin does still deletes the files.
- **Test:** `RestMetadataDeletionTest.keepsTheMetadataFilesOfARegisteredTable`.
