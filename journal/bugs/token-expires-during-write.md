# A write commits after its poll has got status 401

- **Found by:** A lead from the work on the gateway.
- **Symptom:** A token expires while a write runs. The client raises an error for the next poll, and the write commits.
- **Cause:** Every poll is authenticated, and a query outlives its last request by five minutes.
- **Fix:** None in the code. Status 401 refuses a request and is not the query's outcome, so promise P6 lists it beside a lost connection.
- **Failed attempts:** Two designs were rejected. Accepting the token for polls would make its expiry ineffective. Canceling the query would act on an unauthenticated request, and could still be too late.
- **Cost:** None.
- **Test:** `GatewaySecurityTest.acceptsOnlyValidTokens` covers the refusal.
