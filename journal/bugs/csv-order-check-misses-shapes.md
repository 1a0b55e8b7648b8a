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
- **Second fix:** A list of what spreadsheets, databases and logs write showed more silent cases, which are now recognized: `31.12.23`, `12/31/9999`, a weekday before the date, Oracle's `31-DEC-24 10.00.00.000000 AM`, the output of
  `date`, a zone after a local time, different zone names, the minus sign U+2212, and JSON numbers beside a marker.
  `AUD-1001`, IP addresses and periods such as `2024-05-01 09:00-10:30` no longer count as numbers or dates.
- **Why `9 kg` is text:** It has the form of `36 months`, `12 Main` and `9 A`, and no reader can tell a quantity from a label by a list of words; the failed
  attempt above refused such labels. Nor would the number alone be the value, since `500 g` can follow. So the column is `varchar`, as `DESCRIBE` shows,
  and SQL defines its order. Likewise `20-00-00` is a sort code or a time, and `1.2.10` a version or a date, with the same bytes. The expected failure
  for `9 kg` therefore asserted a wrong behavior, and `readsANumberWithAWordAsText` replaces it.
- **Cost:** A copy that 0.4.0 made now needs a conversion, a declaration or `|| ''`.
- **Test:** `TextOrderTest`.
