# One damaged table failed a column listing

- **Found by:** A tester of the fixes in the planner.
- **Symptom:** After the fix of listing-drops-tables-in-outage, one table with a broken symbolic link, or with invalid JSON as its Iceberg
  metadata, failed the listing of its catalog.
- **Cause:** Its STORAGE_ERROR or ICEBERG_CATALOG_ERROR was taken for an outage.
- **Fix:** A broken link or a cycle of links counts as a defect of the table, and metadata that does not parse is FILE_CORRUPT. A REST
  server answers 500 for both damage and an outage, so that case has [its own fix](rest-damaged-table-fails-listing.md).
- **Cost:** No format or protocol changed. Not timed.
- **Test:** `MetadataListingTest.tableWithABrokenLinkIsSkipped`, `DamagedTableListingTest`.
