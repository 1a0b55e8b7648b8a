# A poll starts a waiting statement whose cancel or run has left no record

- **Found by:** A review of the tests that were deleted with the commit lease.
- **Symptom:** If the submitter polls its URL in the queue again, the statement runs after a cancel that reached neither the store nor a leader (status 503) and whose gateway stopped. It also runs after a confirmed cancel or an earlier run, if the store is restored and the cluster is emptied.
- **Cause:** No record of the cancel or the run survives.
- **Failed attempts:** **Open.** The store and the logs then equal those of a statement that still waits, and the poll equals its client's next one. Refusing it would fail every waiting statement after a gateway's restart.
- **Limit:** A stock client does not poll again after its own cancel or its last response. A detached write of an Iceberg table is not repeated, because its queue ID is its default idempotency key.
- **Test:** `StoreFailureTest.aReplayedUrlStartsNothingAfterASnapshotOnAnEmptiedCluster` and `aCancellationThatReachesNeitherTheStoreNorALeaderOutlastsItsGateway` are expected failures.
