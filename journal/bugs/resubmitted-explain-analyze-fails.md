# A repeated EXPLAIN ANALYZE of a write failed

- **Found by:** An independent tester of retried writes.
- **Symptom:** Under an idempotency key that had committed, the statement failed with NOT_SUPPORTED.
- **Cause:** Its planning refused a statement that has nothing to change.
- **Fix:** It returns one row that says so, with the row count.
- **Cost:** The repeated statement returns no plan.
- **Test:** `IdempotencyKeyTest.repeatedExplainAnalyzeSucceedsWithoutWriting`.
