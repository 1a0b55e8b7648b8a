# A cancel during an outage of the store missed a statement that had left the queue

- **Found by:** A review of the gateway's queue.
- **Symptom:** A detached statement had started, but its client still had the queue's URL. Its cancel got status 503, which Java clients ignore,
  and the statement ran until the store returned. A write could commit meanwhile.
- **Cause:** Only the store maps the queue's ID to the cluster's. The [cancel's tombstone](failed-detached-write-commits.md) reached the cluster,
  which compared it only with later registrations.
- **Fix:** The registration logs the keys of its authorized cancels. The leader cancels a live query that has a tombstone's key before it
  confirms that tombstone.
- **Failed attempts:** Rejected without a run: a cache of the IDs in the gateway, which a restarted gateway lacks.
- **Cost:** About 300 bytes in the registration of a statement that has waited in the queue. The cancel still gets status 503, since the gateway
  cannot tell whether a cluster has the statement.
- **Test:** `CommitGateTest.aTombstoneCancelsTheQueriesThatHaveItsKey`, `StoreFailureTest.aCancellationDuringAnOutageHasTheKeyOfAQueryThatHasLeftTheQueue`.
