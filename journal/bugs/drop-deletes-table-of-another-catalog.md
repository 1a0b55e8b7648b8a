# DROP deleted the files of a table that another catalog had registered

- **Found by:** The developer of the deletion guard.
- **Symptom:** After DROP TABLE or `expire_snapshots`, the same table in a second catalog of the cluster lacked its files.
- **Cause:** The guard listed only the table's own catalog.
- **Fix:** It also looks for the table's UUID in the cluster's other JDBC and REST catalogs. Importers, and catalogs that the cluster
  does not have, are in [guard-misses-other-tables](guard-misses-other-tables.md).
- **Cost:** Each deletion lists those catalogs, and no file is deleted while one of them is unavailable.
- **Test:** `PeerCatalogTest`.
