# A reused column name made format version 1 refuse a DELETE of whole files

- **Found by:** An independent tester of the Iceberg connector. A regression of [import-after-reused-name](import-after-reused-name.md).
- **Symptom:** In a table with a name mapping, a DELETE by a renamed column failed with NOT_SUPPORTED once its old name was reused.
- **Cause:** The column's bounds were ignored in all files, so each one seemed to match in part.
- **Fix:** `FileMatcher` uses the bounds of a file that precedes the move, or that has metrics under the name's new field. A later file
  without those, or after two columns have swapped their names, may have another column's bounds, and still causes the refusal.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `SchemaHistoryTest.deletesWholeFilesByAColumnWhoseEarlierNameWasReused`.
