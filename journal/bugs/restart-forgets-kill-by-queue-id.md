# A gateway's restart forgot a kill by a `_gateway` ID

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** A write had waited in the gateway and was running. Its kill by the `_gateway` ID got status 503 while the store and the leader were down. After the
  gateway's restart the write committed, although the same kill by the cluster's ID held. 0.4.0 did the same.
- **Cause:** Without the store, that kill is a tombstone for each cluster's log, and the unsent ones were only in memory. The saved copy of the kill only failed a statement
  that still waited. A poll could also overtake an unsent tombstone without any restart, and no other gateway learned of it.
- **Fix:** A tombstone that a cluster has not answered becomes a pending request, like the cancel of a known query. It is thus saved in the data directory, shared through
  the store and sent again. Until it is delivered, a gateway relays polls to that cluster only for known reads.
- **Failed attempts:** Rejected in design: forwarding the saved kill once the store names the query. That does nothing if the leader returns before the store.
- **Cost:** After such a cancel, the polls of the returning cluster's writes wait for up to 250 ms more. Not timed. The killed query's error is `USER_CANCELED`, as for every tombstone.
- **Test:** `StoreFailureTest.aKillByTheIdInTheQueuePrecedesThePollOfItsWriteAfterARestart`; its three cases failed before the fix.
