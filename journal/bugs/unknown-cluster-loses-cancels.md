# A gateway deleted the saved requests of another gateway's cluster

- **Found by:** An independent tester, by reading the code.
- **Symptom:** While only some gateways had a cluster in `gateway.clusters`, the others deleted its saved cancels and starts.
- **Cause:** An unknown cluster counted as removed.
- **Fix:** It counts as removed after an hour.
- **Failed attempts:** None.
- **Cost:** The requests of a removed cluster are read, and their copies confirmed, for that hour.
- **Test:** `StoreFailureTest.aGatewayKeepsTheCancellationsOfAClusterThatOnlyOthersKnow`.
