# A listing mixed two versions of a directory

- **Found by:** An independent tester of the file connectors, on real clusters of 0.2.0.
- **Symptom:** `count(*)` was 1265 where the versions have 1000 and 2000 rows.
- **Cause:** The walk read each entry by path while a link was switched, and counts come from cached footers.
- **Fix:** `LocalListing` checks after the walk that every path still names the same inode, and otherwise walks again.
- **Rejected:** Listing until two listings agree, which never ends beside a writer that appends.
- **Cost:** Three `stat` calls for each listed local file instead of one; not timed.
- **Test:** `LocalListingTest`.
