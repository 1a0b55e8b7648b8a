# An imported Iceberg file was pruned by the footer of an earlier one

- **Found by:** An independent tester of the file connectors, on real clusters of 0.2.0.
- **Symptom:** `WHERE rate > 5` found none of 7, 8 and 9 after the table was created again from the same path.
- **Cause:** Footers and equality deletes were cached by path and size alone.
- **Fix:** The keys include a hash of the location of the manifest that lists the file.
- **Rejected:** Sequence numbers, which are all 0 in format version 1.
- **Cost:** A footer is read again after its manifest is rewritten. Splits changed (format `plan` 4).
- **Test:** `ReimportedFileTest`.
