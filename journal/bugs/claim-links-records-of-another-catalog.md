# A claim linked the garbage records of two catalogs

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** A test copy in the original's cluster, or a second name of one REST catalog, shared the other's records. `undrop_table` restored the
  wrong table, and the shorter retention deleted the other's dropped tables. This was a regression of
  [changed-location-unprotects-registered-files](changed-location-unprotects-registered-files.md).
- **Cause:** Every directory with the catalog's name or address in a location that the cluster had claimed counted as an earlier one.
- **Fix:** The directories of the other configured catalogs, and those that they link, are left out. A claim also marks a JDBC catalog's directory
  with its database's ID, and a directory with only other IDs is linked only if the command names its location.
- **Failed attempts:** None.
- **Cost:** If the location and the database change together, the claim must name the earlier location.
- **Test:** `ChangedCatalogTest.aCopyWithItsOwnLocationDoesNotLinkTheOriginalsRecords` and `aSecondNameInTheSameClusterKeepsItsOwnRecords`.
