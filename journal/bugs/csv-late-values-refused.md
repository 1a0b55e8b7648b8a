# Values after the inspected rows were refused needlessly

- **Found by:** An independent tester of the fixes of file tables, on real clusters. 0.2.0 did not show it.
- **Symptom:** `4711` after `damaged` in a sparse column, and `1e+05` in a `bigint` column, failed the query.
- **Cause:** Each late value was judged alone, and every exponent counted as a possible code.
- **Fix:** After a split has read text in a column without a sampled value, it accepts every value there. An integer with `e+` is a `bigint`.
- **Second fix:** A number before the first text of its split was still refused, while `n/a` before numbers, or a local notation, passed and was ordered as
  text. At such a value, a CSV scan now searches its whole file for ordinary text in the column, and refuses the value only if there is none.
- **Failed attempts:** Counting `3 days` as a number with a unit refused ordinary notes, as an independent tester showed. Another found
  that timestamps of one offset and padded times were refused, although their order as text is right; only values with a wrong order now are.
- **Cost:** Each split with such a value reads its file again, up to the first text. `7.00` in a `bigint` and a date in a `timestamp` stay errors, because they could change the type.
- **Test:** `TextMisreadTest`.
