# The first row of a CSV file without a header became the column names

- **Found by:** An independent tester of the file connectors, on real clusters of 0.2.0.
- **Symptom:** Parts made by `split -l` lost their first row, and their other rows were NULL.
- **Cause:** Only plain numbers and ISO dates counted as values, and headers were never compared between files.
- **Fix:** A name with the pattern of most values below it is refused (`CellPatterns`), as is a comment above a header. So is a file whose header shares no name with the others (`CsvHeaders`). `name,2023,2024` stays a header.
- **Rejected:** Masking all letters, which would refuse `col1` above `value1`.
- **Cost:** Files with unrelated headers need `header: true`. A lone file whose first row is only words and years is still read with a header.
- **Why the rest has no fix:** `Leeds,2019,2020` above `York,870,905` is data, and `Depot,2019,2020` above the same rows is the header of an
  ordinary pivot table. The files differ only in the meaning of one capitalized word of five letters. Any rule that reads or refuses the
  first does the same to the second (`KnownTextIssuesTest.readsAFirstRowOfWordsAndYearsAsData`).
- **Test:** `TextMisreadTest`.
- **Later:** The open part was closed by [refusing ambiguous files](../csv-refuse-ambiguity.md), whose tests replace the expected failures.
