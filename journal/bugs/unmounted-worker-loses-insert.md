# A worker without the mount made a table unreadable

- **Found by:** an independent tester of release 0.2.0.
- **How it showed:** A worker that had started before its mount wrote to the empty mount point. The INSERT was confirmed, and every later
  scan failed with `FILE_MISSING`.
- **Cause:** Writers created all missing directories, and nothing checked the files before the commit.
- **Fix:** `WriteVisibility`. The planning coordinator creates a marker directory, once a peer has seen a probe there. A node that lacks the
  marker fails with a retryable error before it writes or commits. Before its first permit, the leader compares each file's size with the
  reported one.
- **Rejected:** The write's own directory as the marker. `EXPLAIN` would leave it behind, and a concurrent DROP deletes it.
- **Cost:** One stat or HEAD request for each written file, 32 at a time. An empty directory `.bobbin-mount-check` in a local warehouse.
- **Test:** `SharedStorageTest`, `WarehousePathTest.aCoordinatorWithoutTheMountCreatesNoTable` and `CatalogMountsTest`.
- **Sequel:** Inside a warehouse, [its ID](unseen-mount-point-becomes-warehouse.md) has replaced the marker.
