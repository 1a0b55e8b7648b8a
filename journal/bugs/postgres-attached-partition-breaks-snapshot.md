# A query sees half of a PostgreSQL transaction that attaches a partition

- **Found by:** An independent tester of the PostgreSQL connector.
- **Symptom:** A sum included an attached partition, but not the other changes of its transaction. `INHERIT` and a swap of two schemas did the same.
- **Cause:** `ACCESS SHARE` conflicts with none of these statements, and each cursor is planned with the current catalog.
- **Fix:** The check of [replaced relations](postgres-replaced-relation-reads-empty.md) also compares names. No function returns the current
  inheritance, so it looks for rows of `pg_attribute`, `pg_inherits` and `pg_rewrite` whose `xmax` has committed since the snapshot.
- **Failed attempts:** None was run. `txid_visible_in_snapshot` is wrong for sub-transactions, and a second connection would need a second permit.
- **Cost:** As there.
- **Test:** `PostgresCatalogIT.aChangeOfTheCatalogAfterTheSnapshotFailsOnlyThatAttempt`.
