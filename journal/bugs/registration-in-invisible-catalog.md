# DROP deletes the files of a table that is registered where the cluster cannot see it

- **Found by:** The developer of [guard-misses-other-tables](guard-misses-other-tables.md).
- **Symptom:** Another engine registers or imports a table in a catalog that the cluster lacks. DROP or an expiry in Bobbin then makes that
  table unreadable.
- **Cause:** Iceberg has no reference from a file to the tables that use it.
- **Why no fix is possible:** A registration or an import only reads the table, and writes to the other catalog and its directories. Every
  byte that Bobbin can read is therefore the same with and without it. Without it, DROP must delete the files, since users erase data that
  way. Iceberg's means to declare such sharing is `gc.enabled=false`, which Bobbin obeys.
- **Failed attempts:** None. The guard covers each case that leaves a trace: the cluster's other catalogs, and metadata files in the table's
  directory.
- **Cost:** None.
- **Test:** `PeerCatalogTest.dropKeepsARegistrationInACatalogThatTheClusterLacks` is expected to fail.
- **Since then:** A [collector with claims](../garbage-collection.md) has replaced this design, and unclaimed storage is safe. In claimed storage, the test still fails after the retention.
- **Next idea:** If the other catalog is Bobbin's, it could write the [holds](copied-database-deletes-original.md) that clones use. Not built: it
  reads only its own records, and would have to list all its tables and search their parent directories for `.bobbin-garbage` at each pass. Every test
  copy would then also block the original's erasures. A marker in the table's directory, written at the first read of a foreign table, is cheaper.
- **Last change:** Any commit of the other catalog now [keeps the files](../claim-identity.md). For a registration without one, the claim declares sole ownership.
- **Still open:** That declaration does not prevent the loss, so the known issue and its expected failure are back. The collector also skipped the cluster's own Hive Metastore and Glue catalogs, and now lists them.
- **The argument, checked again:** Two traces of a reader were considered. Access times are off or daily on most mounts, S3 has none, and a
  registration need not read during the retention. A lease that readers renew needs their cooperation, which other engines lack. Making deletion
  opt-in changes nothing, since the claim is that opt-in. The argument holds.
- **A gap in the argument:** It assumes that a registration writes nothing, which is the choice of its engine. Between two Bobbin clusters, `register_table` or
  `add_files` in one and a purge in the other lost the files, although a fix was possible.
- **Fix for Bobbin's own statements:** They also write their list of protected files into the directory that the other cluster has claimed (`ForeignLists`), where its
  collector, also that of 0.4.0, already looks. They then cancel the owner's passes, as within a cluster. A statement that is never committed removes its list. `OtherClusterTest` shows it.
- **A data directory outside the location:** An independent tester found that the collector missed a list there. It now reads those above every directory whose claim it checks, also by
  real paths, and the backup those above the data directory (`theOwnerKeepsAnImportedFileInAClaimedDataDirectory`).
- **Copied files:** That tester also saw that files which the import copies were listed. They no longer are (`aFileThatIsCopiedIsNotListed`).
- **Cost of that fix:** Each such commit lists `.bobbin-claims` in every directory above its files; not timed. The owner's erasure needs the deletion of the list, which
  its warning names. A local list is written only by the user who owns the claims, since a directory of root would fail the owner's own drops.
- **Proof for the rest:** Another engine, an earlier release, a copy of a database and a cluster that may only read write nothing that the owner can read. Take two
  runs that differ only in such a registration. The owner has the same inputs in both, so it deletes in both or in neither, and `purge_garbage` must delete in the one without.
- **Not covered:** A cluster that runs as another user has no safe way to write. Before a claim exists, the only place that a later owner reads is the table's own directory, which
  a registration promises to leave unchanged.
- **Since then:** [import-during-deletion-outside-location](import-during-deletion-outside-location.md) and
  [import-from-several-claims-is-unlisted](import-from-several-claims-is-unlisted.md) close two gaps of that fix.
