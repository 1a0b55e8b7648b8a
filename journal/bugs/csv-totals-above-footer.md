# A totals row above a footer was read as data

- **Found by:** An independent tester of the file connectors.
- **Symptom:** Sums were doubled, also with `totalsRow`, if a line followed the totals, the file had one column, or a cell was one of the `nullValues`.
- **Cause:** Only the last row of a file with several columns was inspected, and `CsvTotals` did not know the spellings of NULL.
- **Fix:** `CsvTotals` inspects the last 100 rows, within 64 kB, and reads cells as the table does. Totals that other values follow are refused.
- **Later finds:** [csv-data-row-refused-as-totals](csv-data-row-refused-as-totals.md) and [csv-small-total-read-as-data](csv-small-total-read-as-data.md).
- **Cost:** The reader stays up to 100 rows ahead. Not timed. See also [csv-subtotals-read-as-data](csv-subtotals-read-as-data.md).
- **Test:** `CsvTotalsTest.refusesTotalsBesideFootersAndNulls` and `skipsAZeroTotalAboveARowOfNulls`.
