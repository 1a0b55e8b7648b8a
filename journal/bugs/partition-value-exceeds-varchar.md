# A partition value exceeded its declared varchar length

- **Found by:** An independent tester of the files connector, on 0.4.0.
- **Symptom:** A partition column that was declared as `varchar(2)` returned `GBR`.
- **Cause:** `TextValues.parse` ignored the length.
- **Fix:** Such a value gives `FILE_SCHEMA_MISMATCH`, like any other that does not fit its type.
- **Cost:** Such a table needs a longer declared type.
- **Test:** `FilesCatalogTest.aPartitionValueMustFitItsDeclaredLength`.
