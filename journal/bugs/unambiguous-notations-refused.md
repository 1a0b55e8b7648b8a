# Numbers and dates in a local notation could not be read late, ordered or copied

- **Found by:** A developer, reviewing the [check of text order](spreadsheet-formats-compare-as-text.md) against the rule that ordinary input must work.
- **Symptom:** Every read failed if a sparse CSV column had `12/31/2024`, or `n/a` and numbers, after the inspected rows. Two late cases were ordered as
  text without an error: numbers below 50,000 `NA`, and a second offset, as after a change of daylight saving time. `ORDER BY`, `CREATE TABLE AS` and
  materialized views fail for a column with `n/a` among numbers, RFC 3339 timestamps of several lengths, or decimal commas.
- **Cause:** Whether a column may be ordered was decided from the first rows alone, and a scan could only fail for a value that contradicted them.
- **Fix:** Inference reads on, up to 128 MB of the table, for a column that has no value, only markers, or one offset other than UTC's. Such a column
  is then read as written, and only its order is refused.
- **Failed attempt:** "Read numbers and dates whose notation has one reading" converted a column if exactly one of two conventions fitted all its
  inspected values, and read markers as NULL and offsets as zones. That made the order and the copy work, and 49 of 75 variants of a CSV file gave the clean
  file's result. Within minutes an independent tester of the file readers got five silently changed values: `AUD-1001` became -1001, the lists `12,345`
  and `7,10` fractions, an IP address an integer, `12.03.2024` beside `03/25/2024` the 3rd of December, and the period `2024-05-01 09:00-10:30` a timestamp
  with an offset. Each could have had a rule, but the next code would not. The type also changed with the data, as on the 13th of a month, and
  queries that convert the documented `varchar` failed. "Keep local notations as text" removed it.
- **Regressions:** Independent testers of this fix found that one amount like `3.150.250.100` made its column ordinary text, that a large file with only
  `+09:00` could not be copied, and that a number after 64 MB of `unknown` failed every read. A code now counts only in a column of codes, and the other two
  are read, ordered and copied as in 0.4.0.
- **Beyond the searched bytes:** See [the check during scans](late-text-values-are-misordered.md).
- **Why the copy stays refused:** The copy would be ordinary text, with a silently wrong order, and the values cannot be converted safely. The error names
  the column, the cause and three remedies.
- **Cost:** The first query after a change of such a table reads up to 128 MB on the coordinator. `DESCRIBE` of a new CSV file of 70 MB with an empty column took 2.2, 1.9 and 2.7 s, and 0.2 s
  in 0.4.0 (three alternating runs after a first, one worker of 1 GB, all processes on 4 cores of a shared machine). Beyond those bytes, the first number or date of a sparse
  column is still an error that names the declaration.
- **Test:** `TextOrderTest.readsButDoesNotOrderTheValuesAfterTheInspectedRows`; `readsTextExactlyAsWritten` has the tester's values.
