# One statement that could not be sent blocked the queue

- **Found by:** An independent tester of the gateway.
- **Symptom:** Headers just below `http.max-header-size` kept every other user's statement waiting.
- **Cause:** Its exception ended each dispatch pass.
- **Fix:** The statement fails with a named error, as after any exception but an outage of the store.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `QueueIsolationTest.statementThatCannotBeSentBlocksNoOtherUser`.
