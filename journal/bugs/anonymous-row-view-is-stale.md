# A Trino view with a row without field names was unusable

- **Found by:** An independent tester of the Hive connector, on real clusters of 0.4.0.
- **Symptom:** Every query gave `VIEW_IS_STALE`, or `TYPE_NOT_FOUND` if such a field was an interval.
- **Cause:** `StoredValues.matchFields` required a name for each field, and `TypeParser` took the first word of a type for a field name. It also lowercased quoted names.
- **Fix:** Rows with the same name, or none, at each position match by position. `TypeParser` recognizes the types of several words, and keeps the case of quoted names in a view.
- **Cost:** None.
- **Test:** `StoredValuesTest` and `HiveCatalogTest.decodesTheRowTypesOfATrinoView`.
