# Early dates in the ORC files of Hive 3.1 were some days off

- **Found by:** An independent tester of the Hive connector suspected it from the code. A developer reproduced it with the writer of hive-exec 3.1.3.
- **Symptom:** `0001-01-01` was read as `0001-01-03`, and `1200-03-01` as `1200-02-23`, in dates and in timestamps.
- **Cause:** A file of the Java library that names no calendar counted as Julian, which is that library's default. Hive 3.1 writes proleptic values into such files.
- **Fix:** Such a file is Julian if its writer version precedes ORC 1.4, or if it has Spark's version. Otherwise its calendar is the one in which the minimum
  of its statistics is `0001-01-01`, the usual value for an open range. If there is none, values before 1582-10-15 are refused, as in Parquet files. Hive's
  Parquet files without `writer.date.proleptic` were already treated so.
- **Rejected:** Refusing every early value of these files would make the many tables with `0001-01-01` unreadable.
- **Limits:** A Julian file whose earliest value is `0001-01-03` has the same bytes as a proleptic one with `0001-01-01`, so no reader can tell them apart.
- **Cost:** Other early values that Spark 2.3 or another user of ORC 1.4 or 1.5 wrote were right in 0.4.0, and are now refused. The time was not measured.
- **Test:** `OrcReaderTest.readsTheFirstDayOfYear1AsHive3WroteIt`, `refusesOnlyTheEarlyValueOfAFileThatShowsNoCalendar` and
  `convertsTheValuesOfAJulianWriterThatNamesNoCalendar`.
