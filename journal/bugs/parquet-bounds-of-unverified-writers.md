# Wrong Parquet bounds pruned matching rows

- **Found by:** The list of known bugs, from earlier reviews of the file formats. The developer of the file connectors found the Polars case by comparing bounds with values.
- **Symptom:** Any unknown writer was trusted with signed bounds. The installed Polars stored the bounds 1 and 1 for doubles from -1e9 to 1e9, so 0.2.0 counted 0 rows above 5 instead of 1.
- **Cause:** The policy listed bad writers. Polars leaves each page that has a NaN out of the bounds.
- **Fix:** Only listed writers are trusted, Polars not for floating-point columns, and DuckDB for text only if it records its version. DuckDB 1.5.1 had correct bounds in 28 chunks of extreme values; older releases were not available to test.
- **Cost:** No row groups are skipped for those files; not timed.
- **Test:** `StatisticsPolicyTest`.
