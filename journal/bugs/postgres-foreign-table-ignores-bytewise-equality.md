# A foreign table's server compares text by its own collation

- **Found by:** An independent tester of the PostgreSQL connector.
- **Symptom:** `name = 'ann'` also returned `ANN`, and `GROUP BY` merged both.
- **Cause:** The local declaration of a foreign column says nothing certain about the remote collation or scale, and the wrapper passes pushed
  conditions on.
- **Fix:** No filter or aggregation is pushed to a relation that is or reads a foreign table.
- **Failed attempts:** None was run. `COLLATE "C"` would cover only text, and only `postgres_fdw`.
- **Cost:** Such a relation is read whole. A foreign table that a function reads is not detected.
- **Since then:** [Other filters are pushed again](postgres-foreign-partition-is-not-pruned.md).
- **Test:** `PostgresCatalogIT.comparesTheTextOfAForeignTableByItsBytes`.
