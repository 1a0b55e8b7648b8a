# A mount point that no coordinator had seen mounted became a new warehouse

- **Found by:** The developer of [unmounted-coordinator-forks-catalog](unmounted-coordinator-forks-catalog.md).
- **Symptom:** With empty data directories and no mount on any coordinator, writes were confirmed into the mount point.
- **Cause:** An empty mount point equals the empty directory of a new warehouse, and nodes created warehouses by themselves.
- **Fix:** `bobbin warehouse create` stores a random ID in the warehouse and in the configuration. A coordinator compares the two before each
  use of the catalog, and a worker before each split and each writer. The command also creates the first log entry or the SQLite file, so
  that their absence is always damage.

| Option | Result |
|---|---|
| Each coordinator remembers the catalog's identity, and compares it with its peers' (0.3.0) | Blind when all start empty. Deleted. |
| Read `/etc/fstab` and mount units (0.3.0) | Needed three corrections, and a mount that a script makes leaves nothing to read. Deleted. |
| A marker file without a key in the configuration | A provisioning script that runs the command on each machine would mark the mount points too. With the key, a repetition only checks. |
| One ID file for a SQLite database | Two catalogs of one database can have locations with different IDs, so the file is named after the catalog. |
| An ID for `files` roots and REST catalogs | Bobbin may not write to the first, and does not know the root of the second. They keep the comparison of one directory between coordinators. |

- **Wrong guess:** 0.3.0 rejected such a command because existing set-ups would fail. One upgrade step is the whole price.
- **Cost:** One read of a 37-byte file for each catalog call and each split.
- **After an upgrade:** `up` reads the nodes' files of the last start before it replaces them, and refuses an empty catalog that they name without
  an ID. That includes a default warehouse that was never used.
  Reading 0.3.0's `catalog-identity-iceberg` was built and removed: a real upgrade showed that `down` deletes that file.
- **The creation itself:** At first it accepted an empty mount point. It now creates its directories, and refuses if the nearest existing one
  is empty and on its parent's device, unless `--allow-empty-directory` is given. An empty bind mount from the same device needs the option
  too. A mount point that holds files looks like any other directory, and so does `up`'s state directory, which is often from `mktemp -d`.
- **Declared mounts:** The creation, and only the creation, also refuses a path below a mount point of `/etc/fstab` that is not mounted, which
  covers both of those cases. A mount that only a script or a mount unit makes stays open: its mount point with a file in it is the same state
  as an ordinary directory. Refusing both would need the option for every warehouse on a local disk, including the first `up`, and users would
  then always pass it.
- **Test:** `MountTableTest`, `WarehousePathTest`, `SharedStorageTest`, `CreateWarehouseCommandTest`, `LocalWarehousesTest` and `WarehouseMountIT`.
- **Mount units and autofs:** The check also reads the mount units in `/etc/systemd/system` and the mount points of `/etc/auto.master`
  (`MountTableTest.findsAMissingMountOfSystemdOrAutofs`). Direct autofs maps are not read. For a mount that only a script makes, no fix exists: the
  expected failure's input is a directory with one file, as is every ordinary one. The hidden tables stay intact below the mount, and nodes with a
  configured ID refuse to work without them.
- **The proof, checked again:** Take two machines with the same files, on one of which a script is run later. The command has the same inputs on both, and must succeed on the other.
  The check also lacks direct autofs maps and units outside `/etc/systemd/system`. No attempt was made for those: distributions ship units that stay unmounted, such as `tmp.mount`.
- **The operator states it:** The proof assumes that the command has no other input. It now needs `--mount` or `--no-mount`, and the checks of empty directories, of the mount
  table and of an earlier release's node files are deleted with their tests (`CreateWarehouseCommandTest.refusesAnUndeclaredMountPointThatHoldsAFile`).
- **The state directory of `up`:** It was exempt at first, which lost 0.5.0's refusal of a declared mount. It now needs the statement too, except where no mount can be missing: its nearest
  existing directory is the root of a file system or contains the running program. A temporary directory is exempt as well, since nothing there is meant to last. Refusing only empty
  directories would miss a mount point that holds a file (`LocalWarehousesTest.aFirstStartRefusesAStateDirectoryOnAMissingMount`). The cost is one option at the first start elsewhere.
