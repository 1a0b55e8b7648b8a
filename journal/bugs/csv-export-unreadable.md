# Bobbin cannot read some of its own CSV exports

- **Found by:** A developer, while testing exports.
- **Symptom:** An export with a year outside 0 to 9999, with names that differ only in surrounding spaces, or with neither rows, a header nor compression
  could not be read.
- **Cause:** The parser took only years of four digits, declared names were stripped like those of a header, and an empty file was ignored.
- **Fix:** A declared date or timestamp may have any year, the declared names of a file without a header are exact, and a table that declares all its
  columns may have only empty CSV files.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `ExportTest.readsBackEveryCsvExport`.
