# DROP SCHEMA CASCADE could drop the other tables and then fail on a mixed-case table

- **Found by:** A lead of an earlier review, confirmed by a test.
- **Symptom:** Another engine's table `Orders` failed the statement with SCHEMA_NOT_EMPTY, although no listing showed it. A commit that
  might have had a permit before skipped the check of the schema, and dropped the other tables first.
- **Cause:** The drops are planned from a listing that omits names which SQL cannot spell.
- **Fix:** The planning refuses the statement and gives the reason. The table is not dropped, since the user cannot see it and no access
  rule was applied to it.
- **Failed attempts:** None.
- **Cost:** One more listing of the schema.
- **Test:** `FileOwnershipTest.dropOfASchemaWithAMixedCaseTableDropsNothing`.
