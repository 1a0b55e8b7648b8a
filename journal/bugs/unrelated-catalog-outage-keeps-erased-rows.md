# An expiry during another catalog's outage could not be completed

- **Found by:** A tester of the fixes in the Iceberg catalogs. Release 0.2.0 did not have the bug.
- **Symptom:** The expiry kept its files with a warning. Its repetition succeeded without one, and deleted nothing.
- **Cause:** An expiry deleted only the files of the snapshots that it removed itself.
- **Fix:** The property `bobbin.expiry.KEY` names the version from which an expiry started, until a later expiry finds its manifest lists
  gone. The clean-up, every later expiry and DROP finish it, and an expiry that cannot warns again. If another engine deletes that version's
  metadata file first, only `remove_orphan_files` finds the files.
- **Failed attempts:** None. Searching the metadata log was rejected: it takes up to 100 reads for each expiry, and ends after 100 commits.
- **Cost:** An expiry reads the previous one's metadata file, and checks the existence of each expired manifest list up to three times.
- **Test:** `PeerCatalogTest.anExpiryAfterThePeersOutageDeletesTheKeptFiles`, `aLaterStepDeletesTheFilesThatAnExpiryHasKept`.
- **Since then:** A [collector with claims](../garbage-collection.md) has replaced this design, and its tests are no longer expected to fail.
