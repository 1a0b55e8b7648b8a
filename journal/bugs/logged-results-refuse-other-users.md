# One user's logged results refused all users

- **Found by:** An independent tester of resource limits.
- **Symptom:** Concurrent `SHOW` statements with large results exceeded the whole of `query.statement-memory`.
- **Cause:** The quota was checked only at registration, before the size of a result is known.
- **Fix:** A result over 1 kB is reserved before it is logged, and fails its query if the user's share has no room.
- **Failed attempts:** None.
- **Cost:** Such a statement can fail with `QUERY_QUEUE_FULL` after its registration.
- **Test:** `StatementQuotaTest.loggedResultsOfOneUserRefuseNoOtherUser`.
