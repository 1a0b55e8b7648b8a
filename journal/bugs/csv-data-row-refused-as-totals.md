# A supplier named Total was refused as a row of totals

- **Found by:** An independent tester of the fix for [csv-totals-above-footer](csv-totals-above-footer.md).
- **Symptom:** A file with 20,000 signed fractions was refused because one of its last rows was that of a supplier named Total.
- **Cause:** `CsvTotals` allows half of the total's last digit for each addend, since a spreadsheet adds before it rounds. Over many signed
  fractions that tolerance exceeds their sum, so any small value matched.
- **Fix:** Without a declaration, a total must also be within a tenth of the sum if several of the last rows have the label (6989570a, 94bdb47e).
- **Failed attempts:** The first commit applied that limit to every file, which caused [csv-small-total-read-as-data](csv-small-total-read-as-data.md).
- **Cost:** None. A supplier with one such row among the last 100 can still be refused, which `"totalsRow": false` ends.
- **Test:** `CsvTotalsTest.readsASupplierBesideManySignedFractions`.
