# A materialized view skipped the rules of a source's parent or original name

- **Found by:** An independent tester of the clients and connectors.
- **Symptom:** A user with a row filter and a mask on a PostgreSQL table got all stored rows of a materialized view of its partition. The same held for
  an Iceberg table that another engine had renamed, and for a materialized view that another engine renames.
- **Cause:** Both checks ran only when a table was opened, which a read of stored rows avoids.
- **Fix:** A refresh records each source's ancestors and original name (`TableOrigin`), and each read checks them with the code of a direct read. Opening a
  materialized view checks its own original name.
- **Failed attempts:** None.
- **Cost:** A refresh of 0.4.0 has no such record. Until the next one, a user to whom any limiting rule of a source's catalog applies needs that source
  to be available.
- **Test:** `MaterializedViewTest.rulesOfTheOriginalNameOfASourceApply` and `rulesOfItsOriginalNameApply`. For a partition,
  `PostgresCatalogIT.theStoredRowsOfAPartitionFollowTheRulesOfItsTable`.
