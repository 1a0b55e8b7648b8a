# With `totalsRow`, the last row of a supplier named Total was skipped

- **Found by:** An independent tester of the file connectors. A regression of [csv-totals-row-is-data](csv-totals-row-is-data.md).
- **Symptom:** In a file without totals, these last rows were lost: `Total,42.10` below 20,000 postings whose sum is 0, a row whose only
  number is a zero below zeros, and `3,Total,70` below the IDs 1 and 2.
- **Cause:** The evidence that suffices to refuse an undeclared row also sufficed to skip a declared one.
- **Fix:** `CsvTotals.hasCertainSum` excludes those three kinds of match, and such a row is refused. The tolerance for skipping grows with the
  square root of the row count, or is a tenth of the total.
- **Failed attempts:** None. A tenth of the total alone was rejected, since it would repeat [csv-small-total-read-as-data](csv-small-total-read-as-data.md).
- **Cost:** A real total of only zeros beside a unit or a date is refused. A supplier's row that has the label and a real sum is still skipped,
  as declared.
- **Test:** `CsvTotalsTest.refusesADeclaredTotalThatMayBeASupplier` and `skipsASmallDeclaredTotal`.
