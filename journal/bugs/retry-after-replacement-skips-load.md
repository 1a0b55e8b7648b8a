# A repeated script emptied its table

- **Found by:** An independent tester of writes to Iceberg tables.
- **Symptom:** A script ran `CREATE OR REPLACE TABLE t (...)` and `INSERT` under one `idempotency_key`. Its repetition succeeded and left the table
  empty. A materialized view and `REFRESH` behaved alike.
- **Cause:** The replacement ignored the key and kept the table's stored keys, so the repeated `INSERT` did nothing.
- **Fix:** Under a key, a replacement without rows stores a key that is derived from the session's key and its text, so its repetition has no effect.
  It fails with `IDEMPOTENCY_KEY_REUSED` if only the session's key is stored.
- **Failed attempts:** Not built: dropping the keys at a replacement, after which a retried write would be applied twice to a table that was rebuilt
  from itself.
- **Cost:** A replacement that runs without the key still clears the rows, like a `TRUNCATE` without it.
- **Test:** `IdempotencyKeyTest.repeatedScriptWithAReplacementKeepsItsRows` and `replacementOfATableThatHasTheKeyIsRefused`.
