# A small or zero CSV total was read as data

- **Found by:** An independent tester of the fix for [csv-data-row-refused-as-totals](csv-data-row-refused-as-totals.md), whose regression it is.
- **Symptom:** `Total,0.8` below the rounded values 0.1, 0.2, 0.3 and 0.1 was a data row, so counts and sums were wrong.
- **Cause:** Since 6989570a, an undeclared total had to be within a tenth of the sum. The rounding error of a small total exceeds that, and a
  total of zero had no tolerance for rounding.
- **Fix:** The limit applies only if several of the last rows have the label, which suggests a name (94bdb47e).
- **Failed attempts:** None.
- **Cost:** A single row named Total beside many signed fractions can be refused again.
- **Test:** The case `Total,0.8` of `CsvTotalsTest.refusesTotalsBesideFootersAndNulls`.
