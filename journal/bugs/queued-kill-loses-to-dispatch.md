# A kill that lost to the dispatch reported success

- **Found by:** A review of the code, as a lead that nobody had run.
- **Symptom:** A REST kill or cancel of a `_gateway` ID got 204 although the query had just left the queue and finished.
- **Cause:** The fallback was the client protocol's cancel, which always answers 204.
- **Fix:** The request goes to the cluster as the same kill or cancel, and returns its answer.
- **Cost:** One more request to the cluster, only in that race.
- **Test:** `GatewayQueueTest.aCancelThatLosesToTheDispatchGetsTheAnswerOfTheCluster`.
