# An accepted replacement made a branch unreadable

- **Found by:** An independent tester of these fixes.
- **Symptom:** A column was dropped and added again before or after `CREATE OR REPLACE TABLE`. Every read of a branch then failed.
- **Cause:** The check for branches that an earlier release's replacement has broken took any new field of an old name for the replacement's work.
- **Fix:** A replacement records that it has checked the branches. For any other, the check needs a new type in the replacement's own schema.
- **Failed attempts:** None.
- **Cost:** One table property.
- **Test:** `IcebergStatementsTest.aBranchOutlastsColumnsThatAreAddedAgainAroundAReplacement`.
