# A view of a denied table's metadata table did not protect its hidden rows

- **Found by:** An independent tester of login and access rules.
- **Symptom:** Ten `EXPLAIN ANALYZE` of a view of `staff$partitions` gave a hidden salary.
- **Cause:** `Metadata.canReadDirectly` tested the literal name, which a wider rule matched.
- **Fix:** It tests the base table.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `RuleMeaningTest.viewProtectsTheMetadataTableOfADeniedTable`.
