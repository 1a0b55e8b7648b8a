# A delayed REST commit took effect a second time

- **Found by:** an independent tester of table writes.
- **Symptom:** A request that got status 504 arrived after its statement had been repeated and a later one had finished. It undid a rollback
  or a comment.
- **Cause:** The library requires only the main branch's snapshot, which a rollback restores, or only the UUID.
- **Fix:** Every commit requires the table's last column ID, which never decreases. Before a statement is repeated or rejected after a
  request without a response, `DelayedSwapFence` raises that ID by adding an unused schema, and the table is read again.
- **Rejected:** A private tag would keep erased rows. The last partition ID must be sequential in version 1, and shows in metadata tables.
- **Cost:** One more commit, a skipped field ID and an unused schema after each such fault. A concurrent `CREATE OR REPLACE TABLE` that adds
  columns then fails with `TRANSACTION_CONFLICT`. A commit that races with a new column is repeated.
- **Test:** `RestOutcomeTest.delayedRequestsOfFinishedStatementsHaveNoEffect`, `delayedRequestOfARejectedStatementHasNoEffect`.
