# The check of text order misses notations and expressions, and refuses = ALL

- **Found by:** An independent tester of the fixes for CSV files.
- **Symptom:** `2024/12/25`, `$ -`, `9.50 EUR`, `9:30` and `nan` among dates turned [the check](spreadsheet-formats-compare-as-text.md) off. Arrays,
  rows and `try` hid the column from it. `= ALL` failed, which 0.4.0 answered.
- **Cause:** One unrecognized cell makes a column ordinary text. Only functions of the type `varchar` were followed. The planner tests `= ALL` with a
  minimum and a maximum.
- **Fix:** More notations and functions are known, and `= ALL` takes the bounds of the bytes.
  The check follows each nested JSON field by its path. `CREATE TABLE AS` and a materialized view refuse such a column, because their copy would be ordinary
  text. Month names in any language, and Chinese, Japanese and Korean dates are recognized.
- **Failed attempts:** Counting a number with one common word as a quantity refused labels such as `36 months`, as an independent tester showed.
  Carrying the mark into the copy was rejected, since no table format has a place for it that other engines keep.
- **Still open:** No rule can recognize every notation: `20-00-00` is a sort code or a time, and `1.2.10` a version or a date, with the same bytes. A column
  with such a value is text, as its type says.
- **Cost:** A copy that 0.4.0 made now needs a conversion, a declaration or `|| ''`.
- **Test:** `TextOrderTest`, whose `refusesTheOrderOfAnUnrecognizedNotation` is expected to fail.
