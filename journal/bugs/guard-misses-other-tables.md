# The deletion guard missed three kinds of other tables

- **Found by:** A reading of the code.
- **Symptom:** Files were deleted that another table used: an importer in another catalog of the cluster, a registration that a peer refused
  to load with status 403, and an unlisted table in the same directory that expired snapshots during the check.
- **Cause:** Peers were searched only for the table's UUID, which a refused load does not reveal. A missing manifest of an unlisted table
  counted as empty.
- **Fix:** A peer's tables are judged like the catalog's own, and read with that peer's storage settings. One that cannot be loaded keeps
  the files if the table's directory has its name. After a missing file of an unlisted table, a newer metadata file of it keeps all files.
  No fix is possible for a catalog or a namespace that the cluster cannot see, or for a refused table of another name: a registration or an
  import only reads the table, so every byte that Bobbin can read is the same with and without it, and without it DROP must delete the
  files.
- **Failed attempts:** None. Keeping all files after any 403 was rejected: a token with rights to part of a catalog would prevent every
  erasure in the cluster.
- **Cost:** A deletion reads the manifests of the peers' importers too. An unrelated refused table of the same name keeps the files, with a
  warning.
- **Test:** `PeerCatalogTest`, with the expected failure `registration-in-invisible-catalog`;
  `FileOwnershipTest.orphanRemovalKeepsAnUnlistedTableThatExpiresSnapshotsAfterTheListing`.
