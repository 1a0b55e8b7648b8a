# Filters lost the Parquet pages that start with NaN

- **Found by:** An independent tester of the file formats, on real clusters of 0.4.0.
- **Symptom:** `reading = 99` gave 0 of 48 rows from a file of parquet-mr 1.8.1.
- **Cause:** That writer leaves a page that starts with NaN out of the chunk's bounds. `StatisticsPolicy` knew the defect only for Polars.
- **Fix:** Floating-point bounds count only for the writers whose null counts and decimal bounds are trusted.
- **Cost:** Floating-point filters skip no row groups of parquet-mr before 1.10, parquet-cpp, Arrow C++ before 6, parquet-rs, Parquet.Net and Impala.
- **Test:** `StatisticsPolicyTest`.
