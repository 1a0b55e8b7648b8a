# The wait in the gateway's queue was missing from the UI

- **Found by:** An independent tester of the web UI.
- **Symptom:** After 30 s in the queue the page said "Queued 54 ms", and a search for the `_gateway` ID had no match.
- **Cause:** The cluster counted from the registration, and the history has only the cluster's ID.
- **Fix:** The fix of `time-limit-ignores-gateway-queue` corrected the time. The search resolves a complete `_gateway` ID, for the 15 minutes in which the rest of the API accepts it.
- **Cost:** One more read of the store for such a search.
- **Test:** `GatewayConsistencyTest.searchFindsADispatchedQueryByItsGatewayId`, `QueryStatisticsIT.queuedTimeIncludesTheWaitInTheGateway`.
