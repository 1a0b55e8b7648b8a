# A CSV column of amounts is ordered as text

- **Found by:** An independent tester of CSV files.
- **Symptom:** `max` returned `999.7` instead of 5999.7 beside one `10.50`, and `9.5` beside the `inf` of pandas.
- **Cause:** Mixed padding may mean codes, so the column is `varchar`. Only Java's spellings of infinity and NaN were numbers.
- **Fix:** `inf` and `nan` in any letter case are numbers beside other numbers, and in a declared `double`. The order of possible codes is
  [refused](spreadsheet-formats-compare-as-text.md).
- **Failed attempts:** None.
- **Cost:** Ordering by such a column needs a declaration.
- **Test:** `TextOrderTest`.
