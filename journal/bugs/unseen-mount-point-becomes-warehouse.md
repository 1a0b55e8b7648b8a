# A mount point that no coordinator had seen mounted became a new warehouse (partly open)

- **Found by:** The developer of [unmounted-coordinator-forks-catalog](unmounted-coordinator-forks-catalog.md).
- **Symptom:** With empty data directories and no mount on any coordinator, writes were confirmed into the mount point.
- **Cause:** An empty mount point equals the empty directory of a new warehouse.
- **Fix:** While a catalog does not exist, a coordinator refuses it if `/etc/fstab` or a mount unit in `/etc/systemd/system` declares a file
  system at or above its path that is not mounted.
- **Why the rest has no fix:** A mount that a script or a person makes later leaves nothing to read beforehand. The two calls of
  `UnseenWarehouseTest` have equal settings, an empty data directory, an empty location and no peer, and the first, which is the documented
  set-up, must succeed.
- **Failed attempts:** The first fix missed a mount point that `/etc/fstab` names through a symbolic link, all entries of a file with a
  comment that is not UTF-8, and mount units. Rejected: a command that initializes a warehouse. Every set-up that follows the manual of
  0.2.0 would fail, and a provisioning script that runs the command would initialize the mount point too.
- **Cost:** A stale entry or unit prevents a new catalog below it. The error names its file.
- **Test:** `DeclaredMountsTest`, `CatalogMountsTest`; `UnseenWarehouseTest` is expected to fail.
