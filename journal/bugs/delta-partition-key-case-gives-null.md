# A Delta partition key in another letter case gave NULL

- **Found by:** An independent tester of the file connectors, with a handwritten log, on 0.4.0.
- **Symptom:** The partition column was NULL in every row.
- **Cause:** `LoggedFile` looked the value up by the schema's exact spelling, although Delta's column names ignore case.
- **Fix:** The lookup ignores case.
- **Cost:** None.
- **Test:** `DeltaCatalogTest.findsAPartitionValueWhoseKeyHasAnotherLetterCase`.
