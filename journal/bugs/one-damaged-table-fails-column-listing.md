# A broken link failed a column listing

- **Found by:** A tester of the fixes in the planner.
- **Symptom:** After the fix of listing-drops-tables-in-outage, one table with a broken symbolic link failed the listing of its catalog.
- **Cause:** Its STORAGE_ERROR was taken for an outage.
- **Fix:** A broken link or a cycle of links counts as a defect of the table.
- **Test:** `MetadataListingTest.tableWithABrokenLinkIsSkipped`.
