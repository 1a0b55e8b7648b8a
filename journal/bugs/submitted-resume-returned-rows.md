# A submitted `resume_query` with a `_gateway` ID blocked until its end

- **Found by:** An independent tester of the gateway.
- **Symptom:** `submit_query` returned the resumed query's outcome instead of an ID.
- **Cause:** Replacing the ID rebuilt the statement from the client's headers alone.
- **Fix:** It keeps all headers.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `ClientStatementTest.submissionStaysOneWhenItsTargetIsReplaced`.
