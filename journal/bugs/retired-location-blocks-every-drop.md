# A retired earlier location failed every DROP

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** After the access to an emptied earlier `location` was revoked, `DROP TABLE`, `purge_garbage` and `system.runtime.garbage` failed. This
  was a regression.
- **Cause:** Every listing of the records followed the link to it, and nothing removed a link.
- **Fix:** A denied listing or a missing bucket there fails no statement, but makes garbage wait and purges fail, since the location may have dropped
  tables or protected lists. The collector and each purge note beside the link when they see the location empty, and a denial is then ignored.
- **Failed attempts:** A claim first removed every link that it could not follow. A second tester claimed from a cluster with narrower credentials,
  after which the first cluster's purge succeeded without erasing, and its `DROP` deleted files that the earlier location's lists protected.
- **Cost:** Two listings for each link, each minute. A location that is retired before it was seen empty needs the deletion of its link.
- **Test:** `ChangedCatalogTest.aRetiredLocationStopsOnlyDeletionsUnlessItWasEmpty`.
