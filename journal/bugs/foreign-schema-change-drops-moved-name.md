# A column with a reused name was NULL in imported files after PyIceberg changed the schema

- **Found by:** An independent tester of the fixes in the Iceberg connector.
- **Symptom:** After any change of the schema by PyIceberg, imported files had NULL in a column that had reused a name.
- **Cause:** PyIceberg removes the mapping's entries without names, and a name moved only to an existing entry.
- **Fix:** `MovedName.moveNames` creates the entry, with the present names of the field and its nested fields.
  A new entry without names gets the placeholder `_bobbin_field_ID`, so that it stays.
- **Failed attempts:** Creating the entry alone lost the earlier names of renamed nested fields.
- **Cost:** None.
- **Test:** `SchemaHistoryTest.movesANameToAFieldThatAnotherEngineRemovedFromTheMapping`.
