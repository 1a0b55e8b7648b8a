# The dashes of sqlcmd and the row count of psql are read as data

- **Found by:** An independent tester of CSV files.
- **Symptom:** `--,------` below the header, and `(2 rows)` below one column, were rows, and made each column text.
- **Cause:** Both have as many cells as the header.
- **Fix:** Both are refused, with the declaration that skips or accepts them.
- **Failed attempts:** None was run. Skipping them was rejected, since dashes are also a common placeholder.
- **Cost:** A file with such a row as data needs a declaration.
- **Test:** `CsvAmbiguityTest.refusesTheDashesBelowAHeaderUntilTheyAreDeclaredAsData` and `refusesTheRowCountOfAClientBelowOneColumn`.
