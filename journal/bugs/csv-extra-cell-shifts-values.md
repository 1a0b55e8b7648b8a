# An unquoted delimiter shifted the cells of a CSV row

- **Found by:** An independent tester of the file connectors, on real clusters of 0.2.0.
- **Symptom:** `2,1,250,` under `id,amount,discount` gave the amount 1 and the discount 250.
- **Cause:** Blank surplus cells were accepted in any row, for files whose rows end in a delimiter.
- **Fix:** Every row must have the cell count of the first data row, which each split reads (`CsvRowValidator`).
- **Cost:** A file in which only some rows have a surplus delimiter is refused. A file whose every row has the same defect cannot be told from one with trailing delimiters. With all the new row checks, an aggregation of 6 million CSV rows took 0.94 s, as in 0.2.0 (medians of six alternate warm runs on three cores).
- **Test:** `TextMisreadTest`.
