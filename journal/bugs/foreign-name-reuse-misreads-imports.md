# Another engine's first reuse of a name moves imported values (open)

- **Found by:** An independent tester of the last fixes.
- **Symptom:** After a rename of `a` to `d`, PyIceberg adds a column `a`. An imported file then has its values in `a`, in both engines and in 0.2.0.
- **Cause:** That engine moves the name in the name mapping, and Bobbin uses the schema of an import only for names that it has reused itself.
- **Fix:** None was tried yet. A candidate is to use that schema for every name that the table's schemas give to several fields.
- **Cost:** None, since nothing changed.
- **Test:** `SchemaHistoryTest.readsAnImportAfterAnotherEngineHasReusedAName`, an expected failure.
