# A reused column name made format version 1 refuse a DELETE of whole files

- **Found by:** An independent tester of the Iceberg connector. A regression of [import-after-reused-name](import-after-reused-name.md).
- **Symptom:** In a table with a name mapping, a DELETE by a renamed column failed with NOT_SUPPORTED once its old name was reused.
- **Cause:** The column's bounds were ignored in all files, so each one seemed to match in part.
- **Fix:** `FileMatcher` uses the manifest's bounds of a file that precedes the move, or that has metrics under the name's new field. For
  any other file of format version 1, it uses the statistics in the Parquet footer.
- **Failed attempts:** The first fix read no footer, and still refused after later imports or a swap of two names.
- **Cost:** The leader reads the footers of those files one after another.
- **Test:** `SchemaHistoryTest.deletesWholeFilesByAColumnWhoseEarlierNameWasReused` and `deletesWholeFilesThatAreAddedAfterANameWasReused`.
