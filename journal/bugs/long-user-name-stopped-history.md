# One long user name stopped the history, events and drains

- **Found by:** An independent tester of the gateway.
- **Symptom:** After a statement whose user had 2,000 non-ASCII characters, a PostgreSQL store saved no later query.
- **Cause:** The limit counted characters, PostgreSQL indexes at most 2,704 bytes, and the batch was repeated forever.
- **Fix:** The limit of 2,048 counts bytes of UTF-8.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `ClientStatementTest.limitsAUserNameInBytes`.
