# An INT96 value outside the range of a timestamp gave only "long overflow"

- **Found by:** A review of the public file `int96_from_spark.parquet`.
- **Symptom:** The error did not name the cause.
- **Cause:** The conversion let an `ArithmeticException` through.
- **Fix:** The error names the day and the range. The value is still refused. The public file was not at hand, so it was not read again.
- **Cost:** None.
- **Test:** `UnreadableColumnTest`.
