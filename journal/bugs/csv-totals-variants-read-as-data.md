# CSV totals with a unit, another label or fewer digits were read as data

- **Found by:** An independent tester of the connectors.
- **Symptom:** These last rows doubled a sum: `Total,EUR,30`, `Total,Total,30`, pandas' `All,30`, `Total,31` below 10.25 and 20.5, and
  Excel's `Total,1.3358E+11`.
- **Cause:** The label had to be the row's only text, `All` was no label, and only a total with decimal places could be rounded.
- **Fix:** `CsvTotals.resemblesTotals` refuses such a row on stricter conditions than a plain total. No other of the last 100 rows has a label.
  Each other text is constant in its column, and each number is that or a sum. Rounding explains at most 2% of a total. The row number 3 and
  `All,7` below the flags 1, 2 and 4 are no evidence. The rule never skips a row.
- **Why the rest has no fix:** `Total,EUR,30` below `Ann,rent,10` and `Bob,food,20` has the form of the supplier `Total,FR,30` below `BP,UK,10`
  and `Eni,IT,20`, which must be read. So must the flags, and `All` with a mean instead of a sum, which is any value in its column's range.
- **Failed attempts:** None. A wider tolerance for all totals was rejected, as in [csv-data-row-refused-as-totals](csv-data-row-refused-as-totals.md).
- **Cost:** A file that ends with such a label is read twice. A data row that meets all conditions by chance is refused, which
  `"totalsRow": false` ends. `"totalsRow": true` refuses `All` and the rounded totals, as before.
- **Test:** `CsvTotalsTest.refusesTotalsWithAUnitAnotherLabelOrFewerDigits` and `readsALastRowThatOnlyResemblesTotals`.
  `KnownTextIssuesTest.skipsTotalsBesideATextThatDiffersFromItsColumn` is expected to fail.
- **Later:** The open part was closed by [refusing ambiguous files](../csv-refuse-ambiguity.md), whose tests replace the expected failures.
