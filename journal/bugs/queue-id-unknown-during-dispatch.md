# The API reported a query as unknown while it left the queue

- **Found by:** An independent tester.
- **Symptom:** `GET /api/v1/queries/ID` with a `_gateway` ID got status 404 if it was concurrent with the dispatch.
- **Cause:** The query had no outcome at the first look-up, and no longer waited at the second.
- **Fix:** The gateway looks for the outcome again before it answers 404.
- **Failed attempts:** None.
- **Cost:** One more read of the store for an unknown `_gateway` ID.
- **Test:** `GatewayQueueTest.theApiFindsAQueryWhileItLeavesTheQueue`. It is a race: without the fix, two of three runs failed.
