# The gateway took some `EXPLAIN` statements for writes

- **Found by:** An independent tester of recorded histories, by reading.
- **Symptom:** If their cluster was lost, `EXPLAIN VALUES ...` and `EXPLAIN (TYPE ...) ...` did not move, and got `COMMIT_OUTCOME_UNKNOWN`.
- **Cause:** `ReadClassifier` accepted only `SELECT` and `WITH` after `EXPLAIN`.
- **Fix:** It also accepts `VALUES`, `TABLE` and a parenthesis. An `EXPLAIN` with options never runs its statement.
- **Cost:** None.
- **Test:** `ReadClassifierTest.recognizesReads`.
