# Valid dates in Hive text tables were NULL

- **Found by:** An independent tester of the Hive connector, on real clusters of 0.4.0, by comparison with Trino 483.
- **Symptom:** Trino's `1-01-01`, and `2020-01-01 10:00:00+00` in a `date` column, were NULL. `2020-01-01 24:00:00` was the next day.
- **Cause:** `HiveValues` required four digits for the year, and parsed a date as a whole timestamp.
- **Fix:** It accepts a signed year of up to nine digits within the type's range, and cuts a date at its first space, as Trino's `HiveFormatUtils` does. Partition values keep their strict form, since the metastore compares them as text, and another form is an error.
- **Cost:** None.
- **Test:** `HiveCatalogTest.readsYearsOfAnyLengthAndIgnoresTheTextAfterADate`.
