# A refused statement had no event and no history entry

- **Found by:** An independent tester of the gateway.
- **Symptom:** After `QUERY_QUEUE_FULL` or an invalid header, nothing showed whose statements had failed.
- **Cause:** A refusal had no ID.
- **Fix:** `RefusalRecorder` gives it a `_gateway` ID and adds it to the history. A waiting statement that its cluster refuses fails under its
  own ID.
- **Failed attempts:** None.
- **Cost:** One history row for each refusal.
- **Test:** `GatewayRoutingTest.refusedStatementIsInTheHistory`.
