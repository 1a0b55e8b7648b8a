# A totals row doubled the sums of a CSV table

- **Found by:** The list of known bugs, from earlier reviews of the file formats.
- **Symptom:** `sum(amount)` was 6 for the rows 1, 2 and `Total,3`.
- **Cause:** Every row below the header was data.
- **Fix:** A last row with such a label is refused if one of its numbers is the sum of its column, and `totalsRow` decides. The label alone is no evidence, since Total is also a supplier. Skipping the row silently was rejected, since a query may ask for it.
- **Failed attempt:** `totalsRow` first skipped every last row, which lost data in files without totals, and a column of zeros counted as a sum. An independent tester of the fix found both. Requiring the label and the sum then made declared totals with only one of them data, as another tester found; those are refused.
- **Cost:** The reader looks one row ahead, and reads a file twice if its last row has the label; not timed. Other languages and formatted amounts are not recognized. See also [csv-subtotals-read-as-data](csv-subtotals-read-as-data.md).
- **Test:** `CsvTotalsTest`.
