# The check of text order misses notations and expressions, and refuses = ALL

- **Found by:** An independent tester of the fixes for CSV files.
- **Symptom:** `2024/12/25`, `$ -`, `9.50 EUR`, `9:30` and `nan` among dates turned [the check](spreadsheet-formats-compare-as-text.md) off. Arrays,
  rows and `try` hid the column from it. `= ALL` failed, which 0.4.0 answered.
- **Cause:** One unrecognized cell makes a column ordinary text. Only functions of the type `varchar` were followed. The planner tests `= ALL` with a
  minimum and a maximum.
- **Fix:** More notations and functions are known, and `= ALL` takes the bounds of the bytes.
- **Failed attempts:** None.
- **Still open:** Another notation, a nested JSON field, and the stored rows of a materialized view are still ordered as text.
- **Cost:** None measured.
- **Test:** `TextOrderTest`.
