# A materialized view with a damaged source was missing from its listing

- **Found by:** An independent tester of the clients and materialized views.
- **Symptom:** `system.metadata.materialized_views` omitted a readable view while its source's metadata file was corrupt.
- **Cause:** The listing skips a table for any defect, and the check of the freshness opens the sources.
- **Fix:** Such a view is listed as `UNKNOWN`.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `MaterializedViewTest.viewWithADamagedSourceIsListed`.
