# Totals above a footer were still data beside a year, a ratio or one row

- **Found by:** An independent tester of the fix for [csv-totals-above-footer](csv-totals-above-footer.md).
- **Symptom:** Sums were doubled by `Total,2024,35` above `Source: SAP`, although the file without that footer was refused.
- **Cause:** Above the last row, every number had to be a sum, and one of them a sum of several values.
- **Fix:** The rule for the last row also applies to a row below whose sums no number follows (`CsvTotals.endsSummedColumns`).
- **Failed attempts:** None.
- **Cost:** None. If a number follows in such a column, the stricter rule remains, since the row may be a supplier's.
- **Test:** The last two cases of `CsvTotalsTest.refusesTotalsBesideFootersAndNulls`.
