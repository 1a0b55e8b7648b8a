# One key that S3 refused made a committed expiry unknown, and stopped a drop's other deletions

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** `expire_snapshots` committed, and ended with COMMIT_OUTCOME_UNKNOWN after the commit timeout. A dropped table kept 201 of
  1,200 files, of which S3 refused one.
- **Cause:** The commit threw the deletion's error although its outcome was known. A deletion stopped at the first batch with an error, as a
  local one did at the first file, and S3's denials did not count as permanent.
- **Fix:** A committed expiry succeeds with FILES_KEPT, and the clean-up repeats its deletions. Both storages try every file before they
  throw. A denial by S3 fails `remove_orphan_files` at once.
- **Failed attempts:** None.
- **Cost:** After a temporary error, an expiry returns with the warning instead of waiting for its files' deletion.
- **Test:** `FileOwnershipTest.failedDeletionsLeaveACommittedExpiryToTheCleanUp` and `anUndeletableFileDoesNotKeepTheOtherDataFiles`;
  `S3StorageTest.aRefusedKeyDoesNotStopTheLaterDeletions`.
