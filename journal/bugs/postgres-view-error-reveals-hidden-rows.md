# A computed column of a PostgreSQL view fails for a hidden row

- **Found by:** An independent tester of the clients and connectors.
- **Symptom:** Under a pushed row filter, `WHERE rate > 0` on a view with `salary / hours AS rate` failed for a hidden row. Twenty such queries gave that
  row's salary.
- **Cause:** PostgreSQL merges the nested conditions and orders them by cost. The connector assumed that the comparison of a column cannot fail.
- **Fix:** For a view, a foreign table or a table with a virtual column, each filter that another follows ends in `OFFSET 0`.
- **Failed attempts:** None.
- **Cost:** Below a row filter on such a relation, the user's conditions use no index. Not timed.
- **Test:** `PostgresCatalogIT.aComputedColumnOfAViewIsNotEvaluatedForAHiddenRow`.
