# An aggregate's argument ran before its FILTER

- **Found by:** An independent tester of functions and SQL syntax.
- **Symptom:** `sum(CAST(content AS integer)) FILTER (WHERE name = 'weight')`, and the same as a PIVOT, failed for excluded rows.
- **Cause:** Arguments were computed for all rows.
- **Fix:** An argument or a sort key that can fail is computed only where the filter is true.
- **Cost:** The filter is tested once more for each such argument. Not timed.
- **Test:** `GuardedExpressionTest.aggregateArgumentIsComputedForTheRowsOfItsFilter`.
