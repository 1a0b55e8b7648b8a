# A totals row above a footer was read as data

- **Found by:** An independent tester of the file connectors.
- **Symptom:** Sums were doubled, also with `totalsRow`, if a line followed the totals, the file had one column, or a cell was one of the `nullValues`.
- **Cause:** Only the last row of a file with several columns was inspected, and `CsvTotals` did not know the spellings of NULL.
- **Fix:** `CsvTotals` inspects the last 100 rows, within 64 kB, and reads cells as the table does. Totals that other values follow are refused.
- **Second fix:** A tester of the fix had a supplier named Total refused beside 20,000 signed fractions. An undeclared total must now also be within a tenth of the sum (`readsASupplierBesideManySignedFractions`). The next tester showed that this missed small and zero totals, so it applies only if several of the last rows have the label.
- **Cost:** The reader stays up to 100 rows ahead. Not timed. Subtotals elsewhere are still data.
- **Test:** `CsvTotalsTest.refusesTotalsBesideFootersAndNulls` and `skipsAZeroTotalAboveARowOfNulls`.
