# Two kinds of unusual SQL still stored swapped row fields

- **Found by:** An independent tester of the SQL fixes.
- **Symptom:** A combined row that was taken apart and rebuilt, or a coercion with an equal CAST in GROUP BY, was stored by position.
- **Cause:** The check assumed that a row that fits the column is stored whole. Aggregations replace a coercion by an equal CAST.
- **Fix:** If the value extracts a row, nested rows are compared with every part of the column. Beside an aggregation or a window, only a CAST that names its fields counts as explicit.
- **Cost:** Some such writes need a CAST to the type of the column. A coercion to named fields, as in `lag`, might be excused by an equal call with that CAST; one such statement was tried, and is refused.
- **Test:** `CombinedRowsTest`.
