# An INSERT of several rows stored row fields by position

- **Found by:** A tester of the fixes in the planner.
- **Symptom:** `ROW(20 AS lon, 10 AS lat)` was stored swapped if VALUES, a union or COALESCE combined it with a row of other field names.
- **Cause:** The common type drops the names that differ, before the assignment sees them.
- **Fix:** In a write, `RowAlignment` gives such rows the order of the table's row with those names first. If the table has several orders,
  the statement fails.
- **Test:** `writes/6-stored-types.test`.
