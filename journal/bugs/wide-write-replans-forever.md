# A write of wide rows copied them through the spool until the stage limit

- **Found by:** An independent tester of the core, on real clusters. 0.2.0 has it too.
- **Symptom:** A CREATE TABLE AS of 119,169 joined rows never finished.
- **Cause:** `WriteDistributor` saves a few expensive rows before it merges them. Reading saved rows of over 64 bytes counts as expensive too, so each step saved them again.
- **Fix:** A plain read of a saved stage is not saved again.
- **Cost:** None.
- **Test:** `WriteDistributionTest.wideRowsAreSavedOnlyOnce`.
