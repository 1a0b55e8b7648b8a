# A declared CSV column whose name has surrounding spaces is NULL

- **Found by:** An independent tester of exports.
- **Symptom:** An export with the column `"amount "` read back as NULLs.
- **Cause:** The header's names were stripped, but the declared name was not, and a missing cell falls back to the partition value.
- **Fix:** Cells are looked up by the stripped name.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `CsvAmbiguityTest.declaredNameMayHaveSurroundingSpaces`.
