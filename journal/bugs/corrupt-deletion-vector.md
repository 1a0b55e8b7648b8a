# A damaged deletion vector exhausted the heap, or passed a backup

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** One flipped bit in a bitmap's key filled the heap of a worker and of `back-up-catalog`. Other bits failed a query with an internal error, and the backup exited with 0.
- **Cause:** The library parses a vector before it compares the checksum, and only two types of its exceptions were caught. The backup discarded the others with the errors of deleted manifests, and skipped that
  manifest's remaining files.
- **Fix:** `DeletionVectors` compares the length and the checksum first, for queries, commits and backups. The backup reports every failed verification.
- **Failed attempts:** None.
- **Cost:** A second CRC-32 of each vector. Not timed.
- **Test:** `CatalogBackupTest.theChecksumOfADeletionVectorPrecedesItsParsing`.
