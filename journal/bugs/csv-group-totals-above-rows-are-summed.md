# Other labels above their rows are read as data

- **Found by:** An independent tester of the fixes for CSV files.
- **Symptom:** `Total sales` or `Subtotal` in the first row doubled a sum, and a pivot table in German tripled it.
- **Cause:** [The new checks](csv-totals-above-their-rows-are-summed.md) accepted only a bare label, and fractions only for a last `Grand Total`.
- **Fix:** A first row may have any label, and each total is compared with fractions.
- **Failed attempts:** None.
- **Cost:** A file whose first row has a label word is read twice, up to the next such label.
- **Test:** `CsvAmbiguityTest.totalAboveOtherRowsNeedsADeclaration`.
