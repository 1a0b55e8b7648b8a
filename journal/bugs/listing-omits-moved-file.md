# A listing omitted a file that moved into a part that was already read

- **Found by:** An independent tester of the file connectors.
- **Symptom:** A count lacked the rows of a file that was renamed or moved within its table during the listing.
- **Cause:** The walk sees such a file under neither name, so no path vanished.
- **Fix:** `LocalListing` reads every directory again, and then the modified ones until none is. After eight passes it stops, so that a writer that keeps adding files cannot fail readers; a file would have to move during every pass to be missed.
- **Cost:** A second read of each local directory; not timed.
- **Test:** `LocalListingTest`.
