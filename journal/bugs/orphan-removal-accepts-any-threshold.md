# `remove_orphan_files` could record another engine's running write

- **Found by:** A review of the known limits.
- **Symptom:** With a threshold of `0s`, the files of a PyIceberg append became garbage, and a purge before its commit deleted them.
- **Cause:** Iceberg catalogs had no minimum threshold.
- **Fix:** The minimum is Trino's 7 days, unless the session sets `remove_orphan_files_min_retention`.
- **Failed attempts:** None.
- **Cost:** Scripts with a shorter threshold must set that property.
- **Test:** `IcebergStatementsTest.refusesToRemoveRecentOrphansByDefault`.
