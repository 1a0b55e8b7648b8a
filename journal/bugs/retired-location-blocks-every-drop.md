# A retired earlier location failed every DROP

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** After the access to an emptied earlier `location` was revoked, `DROP TABLE`, `purge_garbage` and `system.runtime.garbage` failed. This
  was a regression.
- **Cause:** Every listing of the records followed the link to it, and nothing removed a link.
- **Fix:** A denied listing or a missing bucket there fails no statement, but makes garbage wait and purges fail, since the location may have dropped
  tables or protected lists. A claim removes such a link.
- **Failed attempts:** None.
- **Cost:** One more claim after the retirement.
- **Test:** `ChangedCatalogTest.aRetiredLocationStopsOnlyDeletionsUntilAClaim`.
