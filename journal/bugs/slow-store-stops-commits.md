# A slow store stopped every commit

- **Found by:** An independent tester of the gateway. It was a regression of the commit lease.
- **Symptom:** With 3 s for each request to PostgreSQL, an INSERT did not end.
- **Cause:** Each renewal read the store, so its token had expired on arrival. The reads never failed.
- **Fix:** A registered gateway renews from its [copy of the cancels](lease-renewed-without-cancellations.md), which another thread updates.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `SharedPostgresStoreIT`.
