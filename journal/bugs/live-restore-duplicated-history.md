# A restore of the store under a running gateway duplicated the history

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** `pg_restore --clean` could not create a primary key, and each later query had about three rows.
- **Cause:** `ON CONFLICT DO NOTHING` without a target also inserts into a table whose key does not exist yet.
- **Fix:** Each such statement names its key, so it fails like an outage until the key exists.
- **Failed attempts:** None.
- **Cost:** A store that has lost a key this way must be repaired before it takes writes.
- **Test:** `UsageStoreTest.nothingIsInsertedIntoATableWithoutItsKey`.
