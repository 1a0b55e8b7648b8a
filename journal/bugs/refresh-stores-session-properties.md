# A refresh gave the effect of its session properties to every reader

- **Found by:** An independent tester of materialized views.
- **Symptom:** After a refresh with `hive.parquet_use_column_names = false`, readers with default settings got swapped columns.
- **Cause:** A refresh recorded its time zone and locale, but not the properties with which it had opened its sources.
- **Fix:** It records the properties of the catalogs of its sources. A session with other values never gets the stored rows.
- **Failed attempts:** None.
- **Cost:** The stored property has a new field. A refresh of 0.4.0 lacks it, and counts as `STALE`.
- **Test:** `MaterializedViewTest.sessionWithOtherPropertiesOfASourceCatalogRunsTheQuery`.
