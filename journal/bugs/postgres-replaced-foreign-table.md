# A PostgreSQL table that began to read a foreign one kept its pushdowns

- **Found by:** A developer, following a tester's suspicion about replaced foreign tables.
- **Symptom:** If a table got a foreign child between planning and its scan, `name = 'ann'` went to a server that [compares it differently](postgres-foreign-table-ignores-bytewise-equality.md).
  If a transaction pointed a foreign table to another remote table after the snapshot, the scan read the new one beside the old state of the other tables.
- **Cause:** A scan compared only the columns with the planned ones, and the [check of the catalog](postgres-replaced-relation-reads-empty.md) omitted `pg_foreign_table`.
- **Fix:** The check covers that table. A scan with pushdowns fails if its relation has begun to read a foreign table, or has become a view, whose
  filters [need a fence](postgres-view-error-reveals-hidden-rows.md). A foreign table that is dropped and created again was already found, and a table that is itself replaced
  by a foreign one already failed at its lock.
- **Limits:** A change in the remote database is invisible to the local one. Its rows are those that any client of that database gets.
- **Failed attempts:** None.
- **Cost:** Such a query must be repeated. The further join in the check was not timed.
- **Test:** `PostgresCatalogIT.aTableThatGetsAForeignChildOrBecomesAViewAfterPlanningFailsOnlyTheQueriesWithPushdowns` and `aChangeOfAForeignTableAfterTheSnapshotFailsOnlyThatAttempt`.
