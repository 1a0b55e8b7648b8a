# A write that was committing during a restore waited for the commit timeout

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** After a restore in an empty database, such a write waited for 10 minutes and ended with `COMMIT_OUTCOME_UNKNOWN` and advice about mounts. The manual promises `TRANSACTION_CONFLICT`.
- **Cause:** The restore script rejects only the changes that the ledger has. The new leader saw missing files and no outcome. It could not reject the change by itself, since an earlier call might be
  in flight, so it repeated the error.
- **Fix:** It records the rejection in the ledger, which also stops that earlier call. A missing warehouse ID or mount marker is still an error that is repeated.
- **Failed attempts:** None.
- **Cost:** A successor that lacks only a nested mount of the write's files now rejects it, as the first leader would, instead of waiting for the mount. Not timed.
- **Test:** `SharedStorageTest.rejectsAFileThatTheCoordinatorDoesNotSeeWhole`, which asserted the repeated error before. It failed without the fix.
