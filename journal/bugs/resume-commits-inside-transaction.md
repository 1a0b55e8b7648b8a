# A resumed write committed inside a transaction

- **Found by:** An independent tester of resumed queries.
- **Symptom:** `resume_query` of an `INSERT` committed 99,996 rows in a read-only transaction, and they survived `ROLLBACK`.
- **Cause:** The statement was checked again with the transaction of the failed session.
- **Fix:** The check takes the transaction of the caller, so the call gets `AUTOCOMMIT_WRITE_CONFLICT` and the checkpoint stays.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `ResumeQueryIT.resumeOfAWriteIsRefusedInATransactionAndUnderAnotherKey`.
