# `add_files` in a REST catalog ignored a concurrent rename

- **Found by:** An independent tester of writes to Iceberg tables.
- **Symptom:** A rename committed just before the request of `add_files`. Two columns of the file then mapped to one field, and its scans failed.
- **Cause:** The request asserted the last column ID, which a rename keeps.
- **Fix:** Every request that adds a snapshot asserts the current schema and the default partition spec.
- **Failed attempts:** None.
- **Cost:** A write that races with such a change repeats its commit.
- **Test:** `AdoptionCommitTest.anAdditionConflictsWithARenameDuringItsCommit`.
