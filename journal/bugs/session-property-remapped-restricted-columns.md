# A session property showed denied, masked and filtered values

- **Found by:** An independent tester of login and access rules.
- **Symptom:** After `SET SESSION hive.parquet_use_column_names = false`, a restricted user read a denied column under the name of another.
- **Cause:** A table was opened with the user's catalog properties, and the rules applied to the remapped columns.
- **Fix:** The statement is refused if such a property is set for a restricted table, or for any table that a rule or a view of a denied table
  reads. Opening only those references without the properties would not work, since a statement shares one table for all references to a name.
- **Failed attempts:** None.
- **Cost:** Those users must reset the property.
- **Test:** `RuleMeaningTest.sessionPropertyCannotRemapTheColumnsOfAnInput`.
