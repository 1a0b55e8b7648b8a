# Delta files with early times are pruned by wrong statistics

- **Found by:** Suspected by an independent tester of the Delta Lake connector; a developer reproduced the statistics with Spark 4.1.
- **Symptom:** With `spark.sql.legacy.timeParserPolicy=LEGACY`, the log had bounds that were 7 minutes late for 1850, `1582-10-15` for `1582-10-10`, and
  `0006` for the year -5. A filter on a table of over 2,000 files then skipped the matching ones.
- **Cause:** That policy formats with the Julian calendar, other zone offsets and no era.
- **Fix:** Bounds of dates and timestamps before 1901 are not used.
- **Failed attempts:** None.
- **Cost:** A file with such a value is not pruned by that column.
- **Test:** `DeltaCatalogTest.doesNotPruneByTheEarlyBoundsOfALegacyCalendar`.
