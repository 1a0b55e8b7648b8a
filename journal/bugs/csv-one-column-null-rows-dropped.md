# NULL rows at the ends of a CSV file of one column were dropped

- **Found by:** An independent tester of the file connectors, on real clusters of 0.2.0.
- **Symptom:** `count(*)` was 3, or 2 without a header, for 5 rows that DuckDB wrote.
- **Cause:** Trailing blank lines were dropped on purpose, and leading ones were counted as rows above the header.
- **Fix:** Every blank line below the header is a row.
- **Cost:** Blank lines that an editor left at the end are NULL rows too.
- **Test:** `TextMisreadTest`, `RowRangeTest`.
