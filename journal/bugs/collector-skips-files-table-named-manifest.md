# The collector ignored a files table named manifest or metadata

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** A purge deleted the files that such a table, or one with a subdirectory of that name, read through a link.
- **Cause:** The collector took the name alone for a sign of Iceberg or Paimon, but the reader refuses a table only for a marker file.
- **Fix:** The collector looks for the marker files too.
- **Failed attempts:** None.
- **Cost:** One listing of each such directory in a batch. Not timed.
- **Test:** `IncompleteEvidenceTest.garbageWaitsWhileATableOfAFilesCatalogReadsItsDirectory`.
