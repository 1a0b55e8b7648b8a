# Labeled totals above their rows are read as data

- **Found by:** An independent tester of CSV files.
- **Symptom:** Sums doubled or tripled for a `Total` below the header, a compact pivot table, and a subtotal before the last 100 rows.
- **Cause:** Only a label among the last rows started the search, and it compared a row only with the whole sum above it.
- **Fix:** The inspected rows start it too. A labeled first row is compared with the rows below it, and a final `Grand Total` with fractions of the
  sum. Common German, Italian, Dutch and French labels count.
- **Failed attempts:** The worst-case rounding error refused a supplier named Total beside many signed fractions, so the new checks need a match
  within a tenth.
- **Cost:** Inspected rows with a label are read twice, and so is a file whose first row has one; not timed.
- **Test:** `CsvAmbiguityTest.totalAboveOtherRowsNeedsADeclaration`.
