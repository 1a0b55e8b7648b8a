# A dropped importer in an unclaimed REST catalog retained nothing

- **Found by:** An independent tester of garbage collection.
- **Symptom:** The source's purge deleted the shared files, and `undrop_table` then restored the importer without them.
- **Cause:** The undrop and the collector had different tests for the origin of a record.
- **Fix:** They share one. Without a ledger, every drop retains its files.
- **Failed attempts:** None.
- **Cost:** The drop in a copy of a REST catalog delays the garbage that it shares, for its retention.
- **Test:** `IncompleteEvidenceTest.aDroppedImporterOfAnUnclaimedRestCatalogKeepsItsFiles`.
