# The kill of a repeated write was acknowledged, although its change stayed

- **Found by:** the check of a record of clients' requests.
- **Symptom:** The kill of a finished `MERGE` that repeated an `idempotency_key` got status 204 instead of 409. The query stayed `FINISHED`,
  since no record changes an outcome.
- **Cause:** The planner answers such a statement, so it has no change in the log, and counted as a read.
- **Fix:** Every finished statement with an update type counts as committed, unless it only changes the session. That includes one that
  `IF EXISTS` or `IF NOT EXISTS` made unnecessary.
- **Failed attempts:** That missed a repeated `EXPLAIN ANALYZE` of a write, whose result has no update type. The planner now marks that result.
- **Cost:** None.
- **Test:** `TableCommitIT.writeThatAnEarlierRunCommittedCannotBeKilled` and `analyzedWriteThatAnEarlierRunCommittedCannotBeKilled`.
