# A foreign partition is read although a filter excludes it

- **Found by:** An independent tester of the fixes for PostgreSQL.
- **Symptom:** A query of a local partition failed while the server of another was down. Text filters still reached a foreign table through a
  function.
- **Cause:** [The fix for collations](postgres-foreign-table-ignores-bytewise-equality.md) pushed no filter at all, and followed only relations.
- **Fix:** Filters on integers, dates and the like are pushed. A view with a function counts as reading a foreign table if the database has one.
- **Failed attempts:** None.
- **Cost:** Partitions by text are still not pruned if one is foreign.
- **Test:** `PostgresCatalogIT.comparesTheTextOfAForeignTableByItsBytes`.
