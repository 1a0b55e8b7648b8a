# A statement canceled in the queue could be missing from the history

- **Found by:** An independent tester, with a checker of recorded requests.
- **Symptom:** After a kill of the gateway right after the 204, the API answered 404 for the ID.
- **Cause:** The outcome was stored at once, and the history row only by the next flush of a buffer.
- **Fix:** `QueueStore.setFailure` writes both in one transaction, for cancels, kills, timeouts and failed dispatches.
- **Cost:** One more row in that transaction; not timed.
- **Test:** `GatewayConsistencyTest.storesTheHistoryOfAQueuedQueryBeforeAcknowledgingItsCancel`.
