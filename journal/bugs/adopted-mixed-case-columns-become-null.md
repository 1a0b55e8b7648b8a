# Spark read adopted mixed-case columns as NULL

- **Found by:** An independent tester of writes to Iceberg tables.
- **Symptom:** After `migrate` or `add_files` of a file with the column `firstName`, Spark read NULL, and its `UPDATE` stored that.
- **Cause:** The name mapping had only the table's lower-case names. Only Bobbin matches them without case.
- **Fix:** The import's commit adds each spelling in the footers to the mapping, at any depth, and fails if another field has it. A file in which only
  some columns have field IDs is refused.
- **Failed attempts:** None.
- **Cost:** Tables that an earlier release has adopted keep their mapping until their files are rewritten, or a later import adds the spelling.
  See also [adopted-milliseconds-misread-by-spark](adopted-milliseconds-misread-by-spark.md).
- **Test:** `AdoptionCommitTest.mapsEachSpellingOfAnAddedColumn` and `refusesAFileInWhichOnlySomeColumnsHaveIds`.
