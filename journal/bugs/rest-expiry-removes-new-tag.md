# expire_snapshots on a REST catalog removed new tags and branches

- **Found by:** an independent tester of table writes.
- **Symptom:** A tag and a branch that were created while the expiry's request was in flight vanished, and their files were deleted.
- **Cause:** `remove-snapshots` has no requirement, and the server drops the references to removed snapshots.
- **Fix:** The request requires every existing reference. The protocol cannot exclude a new name, so before any file is deleted,
  `RemovedReferences` compares the metadata files before and after the commit, and adds the lost references and their snapshots again.
- **Cost:** The expiry reads at least one more metadata file. A restored reference is missing until the second commit, its snapshot has a
  new time and sequence number, and a branch lacks its expired ancestors. It needs a server that keeps a metadata log.
- **Test:** `RestOutcomeTest.expiryKeepsReferencesThatAreCreatedOrMovedDuringItsRequest`.
