# A resume ignored the idempotency key of its session

- **Found by:** An independent tester of resumed queries.
- **Symptom:** A write was resumed under a key and then repeated under it, and committed twice.
- **Cause:** The plan commits with the key of the failed statement, or with none.
- **Fix:** The resume of a write is refused if its session has another key. The checkpoint stays.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `ResumeQueryIT.resumeOfAWriteIsRefusedInATransactionAndUnderAnotherKey`.
