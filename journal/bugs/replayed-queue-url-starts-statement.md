# A poll starts a waiting statement whose cancel or run has left no record

- **Found by:** A review of the tests that were deleted with the commit lease.
- **Symptom:** If the submitter polled its URL in the queue again, the statement ran after a cancel that reached neither the store nor a leader (status 503) and whose gateway restarted. It also ran after a confirmed cancel or an earlier run, if the store was restored and the cluster had been emptied or had forgotten the query.
- **Cause:** No record of the cancel or the run survived.
- **Fix:** The gateway keeps such a cancel in `deferred-failures-v1.json`, and applies it before its next dispatch. The URL also has the time at which it was issued. If a restore may hide a run, a URL that is over 10 minutes old gets `QUERY_OUTCOME_UNKNOWN`, and starts nothing. A cluster knows an ended query for 15 minutes.
- **Failed attempts:** The first argument, that a replay equals the client's next poll, overlooked the time. The statement's wait time is no usable clock, since a gateway takes it as 0 for a row that has just appeared. One gateway's wall clock alone would bring back [failures under a wrong clock](clock-jump-ends-checkpoints-and-queue.md), so a cluster's clock must agree. That alone failed a tester's earlier script, in which all clocks step ahead and the gateway restarts. The URL therefore also has the machine's monotonic time.
- **Why the rest stays open:** Two cases leave the store, the logs, the reachable gateways and the poll equal to those of a statement that still waits. The gateway with the only copy of the cancel stays down. Or the store is restored and the cluster emptied within those 10 minutes. To refuse that poll would fail the waiting statements of an ordinary restart or upgrade.
- **Cost:** A client that pauses for 10 minutes between two polls of the queue, across a gateway's restart, gets that error.
- **Limit:** A stock client does not poll again after its own cancel or its last response. A detached write of an Iceberg table is not repeated, because its queue ID is its default idempotency key.
- **Test:** `StoreFailureTest.aCancellationThatReachesNeitherTheStoreNorALeaderOutlastsARestart` and `anOldUrlStartsNothingAfterASnapshot`. `aReplayedUrlStartsNothingAfterASnapshotOnAnEmptiedCluster` and `aCancellationThatReachesNeitherTheStoreNorALeaderOutlastsItsGateway` are expected failures.
