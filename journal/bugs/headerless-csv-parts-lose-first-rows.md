# CSV files of text without a header lose their first rows

- **Found by:** An independent tester of CSV files.
- **Symptom:** Three parts of 3 rows each gave 6 rows of 7 columns.
- **Cause:** One shared value, such as a status, connected the first rows as headers, and nothing checked whether a name recurs in its column.
- **Fix:** Without an evident name, a header is refused if a name recurs in its column, or is `NULL` above numbers. Headers are related by two names,
  or by half of them.
- **Failed attempts:** The first version also refused a repeated header with this less exact message.
- **Cost:** Such real headers need `"header": true`.
- **Test:** `CsvAmbiguityTest.firstRowWithAValueOfItsColumnNeedsADeclaration` and `firstRowsThatShareOneOfThreeValuesAreNoHeaders`.
