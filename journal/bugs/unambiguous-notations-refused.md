# Numbers and dates with only one reading could not be ordered or copied

- **Found by:** A developer, reviewing the [check of text order](spreadsheet-formats-compare-as-text.md) against the rule that ordinary input must work.
- **Symptom:** `ORDER BY`, `CREATE TABLE AS` and materialized views failed for a CSV column with `n/a` among numbers, RFC 3339 timestamps, decimal commas
  or `12/31/2024`. Every read failed if a sparse column had such values after the inspected rows. Two late cases were still ordered as text without an
  error: numbers below 50,000 `NA`, and a second offset, as after a change of daylight saving time.
- **Cause:** Inference recognized these values, but kept them as text and refused their order, although the column left no doubt.
- **Fix:** `CellFormatInference` reads a column in two conventions, and converts it if only one fits all inspected values, or both give the same
  values. Timestamps with an offset and markers of NULL need no convention. A later value must fit the column's `CellFormat`. A column without an
  inspected value is searched for in 128 MB of the table. The refusal remains for columns with several readings.
- **Failed attempts:** None was run. Marking the copied column in the new table was rejected, since it would only move the refusal. Converting every
  match was rejected: `552 100 554` is a company number, `"1,2"` a list, and `2024.10.1` a version.
- **Cost:** Such a column is no longer `varchar`, so a query that converts it with `replace` or `from_iso8601_timestamp` must drop that call, or declare
  `varchar`. Beyond the searched bytes, the first number or date of a sparse column is still an error that names the declaration.
- **Test:** `TextOrderTest`, of which 37 cases failed.
