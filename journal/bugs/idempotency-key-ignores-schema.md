# An idempotency key ignored the session

- **Found by:** An independent tester of release 0.2.0.
- **Symptom:** The same INSERT under another `USE` reported the first run's row count, and wrote nothing.
- **Cause:** The digest had only the formatted statement and its parameters.
- **Fix:** A second digest covers the tokens, the time zone, and the catalog and schema if a name depends on them. A stored key without it
  is compared as before.
- **Cost:** The table property has a fourth field, which 0.2.0 ignores. A retry from another time zone fails with IDEMPOTENCY_KEY_REUSED,
  even if the statement does not depend on the zone.
- **Test:** `IdempotencyKeyTest`, `ClientCommitsTest`.
