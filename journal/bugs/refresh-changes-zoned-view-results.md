# A materialized view returned other time zones when it was stale

- **Found by:** An independent tester of materialized views.
- **Symptom:** The date and hour of a `timestamp with time zone` column changed whenever the view became stale or was refreshed.
- **Cause:** The stored rows are in UTC, but the query that replaces them kept the zones.
- **Fix:** That query converts every zoned timestamp to UTC, also in arrays, maps and rows.
- **Failed attempts:** None.
- **Cost:** A condition on such a column of a stale view is now one on an expression, which may not prune files. This was not measured.
- **Test:** `MaterializedViewTest.storedAndComputedRowsHaveTheSameTypes`.
