# A tie between CSV delimiters went to the comma

- **Found by:** An independent tester of the file connectors, on real clusters of 0.2.0.
- **Symptom:** `Ann;12,50` became `Ann;12` and `50`. One file of a `.tsv` table had NULL in every row. A single column of `a|b` values lost its header.
- **Cause:** `CsvLayout.detect` took the first of equal layouts, and took a blank line as proof of a title.
- **Fix:** `CsvDelimiters` decides a tie by the suffix, the declared columns, the quotes and the kind of commas, and otherwise fails. A blank line is no proof where the file is also valid as one column.
- **Cost:** A one-word title and a blank line above a table of only text, with semicolons or bars, needs `skipRows`.
- **Test:** `TextMisreadTest`.
