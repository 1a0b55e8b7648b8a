# Parts of release 0.1.0 ran beside newer ones without an error

- **Found by:** An independent tester of upgrades.
- **Symptom:** A 0.1.0 cluster behind a newer gateway ignored `idempotency_key` and duplicated an INSERT. A 0.1.0 gateway used a migrated PostgreSQL store.
- **Cause:** That release accepts unknown session properties, and its Flyway ignores later migrations.
- **Fix:** Before a keyed or detached statement, the gateway checks for a route that 0.1.0 lacks, and otherwise tries another cluster or refuses. A PostgreSQL store gets migration 1.1, which fails the validation of 0.1.0.
- **Cost:** One more request to the leader for each keyed or detached statement.
- **Test:** `ReleasedClusterTest`, `ReleasedPostgresStoreIT`.
