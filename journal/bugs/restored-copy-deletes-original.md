# A restored copy deleted the original's files

- **Found by:** an independent tester of release 0.2.0.
- **How it showed:** DROP and `expire_snapshots` on a backup that was attached at another path destroyed the original tables.
- **Cause:** Locations are absolute, and nothing compared them with the catalog's `location`.
- **Fix:** `Warehouse.checkNotCopied` refuses a table or view outside the location. A JDBC catalog may have such tables, so it refuses only
  those whose metadata file has a copy below the location. Links and second mounts are recognized. DROP of a refused table removes only its
  name.
- **Rejected:** Rebasing the paths. Manifests and delete files hold them too, and other engines read those.
- **Cost:** A copy at another path cannot be read. A JDBC table outside the location costs a few stat or HEAD requests for each new version.
- **Test:** `WarehousePathTest`.
- **Sequel:** [copied-database-deletes-original](copied-database-deletes-original.md).
