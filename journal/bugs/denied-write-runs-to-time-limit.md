# A PostgreSQL user's denied write ran to its time limit

- **Symptom:** A write by a database user who may not read or create `bobbin_commits` ended only after `query.commit-timeout`.
- **Cause:** Only the swap treated SQLSTATE 42501 as a refusal. The look-up in the ledger comes first, and its failure was retryable.
- **Fix:** That state is not retryable in any catalog call, so the leader fails the statement after ten calls without a permit.
- **Test:** `CatalogCallsTest`.
