# Ambiguous CSV files are refused

## Problem

Five kinds of CSV file gave a wrong answer by default. Each had a proof that no rule can read it, since two writers produce the same bytes with
different meanings ([NULL rows](bugs/csv-row-of-nulls-skipped.md), [pandas](bugs/csv-pandas-null-becomes-empty-string.md),
[years](bugs/csv-first-row-becomes-header.md), [1.234](bugs/csv-thousands-point.md), [totals](bugs/csv-totals-variants-read-as-data.md)). Each
proof assumed that the more common meaning must be read without a declaration.

## Decision

Such bytes fail with the line, the cause and the key of `_schema.json` that selects either meaning (`CsvAmbiguityTest`, `CsvTotalsTest`). An
ambiguous value fails only the queries that read its column.

| Case | Rejected option | Why |
|---|---|---|
| `,,` | A row of NULLs | A spreadsheet's empty rows would change `count(*)`. |
| | Refused below the last record too | Built first. It refused the ordinary padding of a spreadsheet. A file that ends with real rows of NULLs needs `"skipEmptyRows": false`. |
| `""` | Any declared `nullValues` decides | A table that declared `NA` would silently change its NULLs. |
| `depot,2023,2024` | A lower-case word over capitalized ones is a name | `eBay,2019,2020` is data. |
| `1.234` | `varchar`, as before | `max` and `ORDER BY` then compare text, with no message. |
| | Refuse every column of three fractional digits | Any file with that fixed scale would fail. Grouped integers differ from it in their values below 1,000. |
| Totals | Refuse every label | A supplier named Total, or free text, would fail in any file. |
| | Compare every labeled row with its group | A frequent name matches by chance in a long file. |

A report's first subtotal is the sum of all rows above it, so one running sum and one comparison for each label replace the two searches and
the rules for constant columns, bit masks and footers. The rules that told lists of IDs from decimal commas are gone too.

That rule alone refused ordinary files: one that starts with `All,0`, or whose third film is `3,Total Recall`. Above further data, a zero now
counts for nothing, and a repeated value or a row number needs a second match.

## Cost

Six test files whose row has a label and, by chance, a sum were read and now need `"totalsRow": false`. Pivot tables with years need
`"header": true`. A column in which every value is like `1.234`, in a file without any sign of decimal commas, is still read as fractions.

## Files of only quoted text

A file that quotes every cell read `""` as NULL. pyarrow writes the same bytes for a table of only text with an empty string, so its empty
strings were lost. Such a file is now refused until `quotedEmptyIsNull` is declared. A first fix let a quoted number, date or boolean select
NULL, to spare the exports that quote all cells. Postal codes stored as text defeated it, so it was removed. The cost is one declaration for
each such export with a NULL in a text column.
