# A claim and a purge listed the storage of another catalog in the same database

- **Found by:** An independent tester of changes to the coordinator, workers and gateway.
- **Symptom:** After a `DROP` in a catalog on S3, `warehouse claim` and `purge_garbage` of a local catalog failed on that bucket. This was a regression of
  [changed-location-unprotects-registered-files](changed-location-unprotects-registered-files.md).
- **Cause:** The search for earlier locations read every drop in the ledger, which all catalogs of a database share.
- **Fix:** It reads only those whose last metadata file has this catalog's writer tag.
- **Failed attempts:** None was built. Leaving out the other configured catalogs' locations would miss a catalog that only another cluster has.
- **Cost:** A table that another engine wrote last, or that is from before a change of the database's ID, does not lead to its location.
- **Test:** `ChangedCatalogTest.aPurgeDoesNotListTheStorageOfAnotherCatalogInItsDatabase`.
