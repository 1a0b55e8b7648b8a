# A purge succeeded and kept the files of a view with invalid metadata

- **Found by:** A developer, who checked the other cases of a lead about tables.
- **Symptom:** The record was removed, and the view's earlier versions stayed.
- **Cause:** An unreadable metadata file counted as a deleted one.
- **Fix:** The purge fails, as for a table.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `IncompleteEvidenceTest.aPurgeFailsIfTheMetadataFileOfADroppedViewIsInvalid`.
