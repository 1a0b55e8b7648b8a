# A gateway without the store confirmed the kill of a moved read

- **Found by:** An independent tester of the gateway.
- **Symptom:** After a restart during an outage of the store, `kill_query` and both cancel endpoints succeeded for the old ID, and the second run
  went on.
- **Cause:** `CancellationSender` took an owner that it could not verify for the first cluster, and `kill_query` verified none.
- **Fix:** Such a request gets status 503 or `CLUSTER_UNAVAILABLE`, and stays pending until the owner is known. The cluster's reply is still
  final for a write. `kill_query` goes to the cluster only if that is the confirmed owner.
- **Failed attempts:** None.
- **Cost:** `kill_query` of a read that another gateway has registered reads the store once.
- **Test:** `LostClusterTest.aGatewayWithoutTheStoreConfirmsNoKillOfAMovedRead`.
