# A query omitted a file that was renamed during the listing

- **Found by:** An independent tester of the fixes of file tables, on real clusters. 0.2.0 did not show it.
- **Symptom:** 9 of 173 counts of 900 files returned 899.
- **Cause:** The last attempt of `LocalListing` dropped vanished paths, and ignored files such as `upload.tmp` used up the attempts.
- **Fix:** Ignored files are no part of the walk, and a path that vanishes in the last attempt fails the query with `FILE_CHANGED`.
- **Cost:** A table that loses a file during each of three listings fails the query.
- **Test:** `LocalListingTest`.
