# A mount point that no coordinator had seen mounted became a new warehouse (partly open)

- **Found by:** The developer of [unmounted-coordinator-forks-catalog](unmounted-coordinator-forks-catalog.md).
- **Symptom:** With empty data directories and no mount on any coordinator, writes were confirmed into the mount point.
- **Cause:** An empty mount point equals the empty directory of a new warehouse.
- **Fix:** While a catalog does not exist, a coordinator refuses it if `/etc/fstab` declares a file system at or above its path that is not
  mounted. For any other mount no fix is possible that keeps the documented set-up. The two calls of `UnseenWarehouseTest` have equal
  settings, an empty data directory, an empty location and no peer, and the first must succeed.
- **Failed attempts:** None. Rejected: a command that initializes a warehouse. Every set-up that follows the manual of 0.2.0 would fail, and
  a provisioning script that runs the command would initialize the mount point too.
- **Cost:** A stale entry in `/etc/fstab` prevents a new catalog below it. The error names the entry.
- **Test:** `DeclaredMountsTest`, `CatalogMountsTest`; `UnseenWarehouseTest` is expected to fail.
