# A coordinator without the mount forked the catalog

- **Found by:** an independent tester of release 0.2.0.
- **How it showed:** As the leader it listed no tables, and confirmed a replacement into a second `catalog-log`. After the next failover the
  table had its old rows.
- **Cause:** A directory without a log counted as a new catalog, and nothing remembered the real one. The same held for a SQLite file, the
  location of a JDBC catalog and the root of a `files` catalog.
- **Fix:** The key of the first entry identifies a warehouse, so earlier releases' logs need no change. Before a coordinator reads a log
  from its start, `CatalogMount` compares that identity with the one in its data directory and with its peers'. A SQLite file is checked in
  the same way, and an empty `files` root against the peers. An empty JDBC location in which the catalog lists tables takes no new table.
- **Rejected:** An identity in the Raft log. An upgrade empties that log, so a first leader without the mount would have recorded its fork
  as the real catalog.
- **Cost:** A new message type between coordinators, in version 4 of the format `log`. Each access to an empty catalog asks the peers, and
  waits up to 1 s for a silent one. A leader without the mount keeps leading, and fails the statements on that catalog. Emptying a warehouse
  on purpose needs a manual step.
- **Test:** `CatalogMountTest`, `CatalogMountsTest` and `WarehouseMountIT`.
- **Sequel:** [unseen-mount-point-becomes-warehouse](unseen-mount-point-becomes-warehouse.md).
