# The metrics of an imported file made DELETE remove other rows

- **Found by:** An independent tester, with Spark's `add_files`.
- **Symptom:** `DELETE ... WHERE c < 1` removed the value 7 of a `decimal(9,2)` file in a `decimal(12,4)` column, and filters missed it. The
  same happened to an integer in a text column, and to a column whose reused name no schema recorded any more.
- **Cause:** Spark checks no types at an import, and encodes bounds as the file stores its values. After a reused name, the mapping moves
  the values, but not the metrics.
- **Fix:** In a table with a name mapping, `ImportedMetrics` compares the metrics of each file without field IDs with its footer. A column
  that differs prunes no files, and selects none for deletion.
- **Rejected:** One footer for each commit, since pandas gives the files of one directory different types. A refusal, since the rows are readable.
- **Cost:** The first filter reads those footers in each manifest that its partitions select. The result is cached by manifest.
- **Test:** `TypeChangeTest.ignoresTheBoundsOfAnImportedFileOfAnotherType`, `SchemaHistoryTest.followsTheMappingOnceNothingRecordsAReuse`.
