# A PostgreSQL view that rests on a column privilege cannot be read

- **Found by:** An independent tester of the PostgreSQL connector.
- **Symptom:** The scan failed with "permission denied" for the base table, although the role could read the view.
- **Cause:** `LOCK TABLE` on a view needs a privilege on each whole base table.
- **Fix:** Each lock has a savepoint. A refused one is left to the cursor, and the [check of the catalog](postgres-replaced-relation-reads-empty.md)
  covers the interval.
- **Failed attempts:** None.
- **Cost:** Three round trips for each relation instead of one for all; not timed.
- **Test:** `PostgresCatalogIT.readsAViewThatRestsOnAColumnPrivilege`.
