# PREPARE stored another statement

- **Found by:** An independent tester of the clients.
- **Symptom:** A prepared `MERGE ... USING t FOR VERSION AS OF` committed the current rows, and `position(? IN ?)` and `trim(?, ?)` swapped
  their parameters.
- **Cause:** PREPARE and CREATE VIEW stored the output of Trino's formatter, which drops clauses and quotes and reorders operands.
  Idempotency keys hashed it too.
- **Fix:** `SourceTextListener` takes the text as written from the parse tree. A key also has a digest of the statement's tokens.
- **Cost:** `SHOW CREATE VIEW` no longer formats the query as Trino does. Views of 0.2.0 keep their formatted text.
- **Test:** `PreparedStatementsTest`, `IdempotencyKeyTest.mergeFromAnotherVersionIsRefused`.
