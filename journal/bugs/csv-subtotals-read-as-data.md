# The subtotals of a CSV report were read as data

- **Found by:** The developer of [csv-totals-row-is-data](csv-totals-row-is-data.md).
- **Symptom:** `sum(amount)` was 24 instead of 12 with rows `Subtotal`, and 36 with `North Total`, `South Total` and `Grand Total`.
- **Cause:** Only the sum of all earlier rows counted as a total, which subtotals also kept the grand total from matching.
- **Fix:** If one of the last 100 rows has the word total, subtotal or sum, `CsvTotals` reads the file again, and compares each such row with
  the rows since the previous one. It refuses the file at the second sum of several values, or at the first that is named subtotal. The first
  mismatch ends the search, so that a product such as Colgate Total cannot match by chance later in a long file.
- **Why the rest has no fix:** `North,3` below `Leeds,1` and `York,2` is also an ordinary row of a third depot, with the same bytes. Among small
  numbers such sums are common, so skipping or refusing them breaks ordinary files. Labels in other languages, formatted amounts and a
  report whose last 100 rows have no label remain unrecognized too.
- **Failed attempts:** None. Skipping the rows was rejected, as for totals, and each range of a large file would have to read all earlier ones.
- **Cost:** One task reads such a file again up to its first row with the word. Not timed. A report needs `"totalsRow": false` and a filter.
- **Test:** `CsvTotalsTest.refusesSubtotalsUnlessTheyAreDeclaredAsData`, `refusesTheSubtotalsOfLargeGroups` and
  `readsNamesThatContainTheWordTotal`. `KnownTextIssuesTest.skipsSubtotalsWithoutALabel` is expected to fail.
- **Later:** The open part was closed by [refusing ambiguous files](../csv-refuse-ambiguity.md), whose tests replace the expected failures.
