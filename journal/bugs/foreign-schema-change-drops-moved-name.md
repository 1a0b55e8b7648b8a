# A column with a reused name was NULL in imported files after PyIceberg changed the schema

- **Found by:** An independent tester of the fixes in the Iceberg connector.
- **Symptom:** After any change of the schema by PyIceberg, imported files had NULL in a column that had reused a name.
- **Cause:** PyIceberg removes the mapping's entries without names, and a name moved only to an existing entry.
- **Fix:** `MovedName.moveNames` creates the entry, with the present names of the field and its nested fields.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `SchemaHistoryTest.movesANameToAFieldThatAnotherEngineRemovedFromTheMapping`.
