# A copy of a JDBC catalog's database deleted the original's files

- **Found by:** The developer of [restored-copy-deletes-original](restored-copy-deletes-original.md).
- **Symptom:** DROP or an expiry in a dump that was loaded elsewhere destroyed the original's tables.
- **Cause:** Nothing told the copy from the original.
- **Fix:** The first commit stores the database's ID, its address and the catalog's location in `bobbin_origins`. A catalog is a copy if
  its location differs, or both other values do. It deletes files only below a location of its own. The rows of `back-up-catalog` carry that
  origin too. A dump from 0.2.0 has none, so the first commit after an upgrade also writes the origin to a marker in the warehouse, named
  after the ledger's oldest key (`OriginMarkers`). A database without an origin that has such a key adopts the marker's.
- **Why the rest has no fix:** A cluster decides from its settings, its database and the warehouse. In each open case, all three equal those
  of a catalog that must delete files.

  | Copy | The catalog that it equals |
  |---|---|
  | A physical clone with the same `location` | The original after a failover to a replica |
  | A physical clone with tables of the original below its other `location` | A second cluster of the original that created those tables |
  | A restore at the same address or SQLite path on another machine | The original after a restore in place |
  | A dump of an original that this release has not written to | That original at its upgrade: 0.2.0 records no origin anywhere |

  Later writes of the original do not help, since a failover or a restore also leaves files of commits that the database lacks. An idle
  original writes nothing.
- **Failed attempts:** The rows of a backup first fitted any database, so a test of a restore deleted the original's files. Comparing only
  the database's ID was built: it passed `aRestoreAtTheSameAddressKeepsTheOriginalsFiles`, but the original kept a dropped table's files after
  an upgrade of its server, which failed `onlyTheOriginalOfACopiedDatabaseDeletesFiles`. A host name or machine ID would also change when the
  original's machine or container is replaced. Comparing only the address would stop all deletions after each failover, and in a second
  cluster that spells the address differently.
- **Cost:** One more table, which 0.2.0 ignores and a user without the right to create it goes without, and one hidden file in an upgraded
  warehouse. After a real move of the database, or a restore at another address, files stay until the operator deletes the row. The same
  holds for an original whose copy was upgraded first with its `location`.
- **Test:** `CopiedDatabaseTest`, with two expected failures; `CatalogBackupTest.aRestoreDeletesFilesOnlyInTheOriginalsDatabase`;
  `CatalogFaultsIT.onlyTheOriginalOfACopiedDatabaseDeletesFiles`; `aRestoreAtTheSameAddressKeepsTheOriginalsFiles` is expected to fail.
- **Since then:** A [collector with claims](../garbage-collection.md) has replaced this design. Only a clone with the coordinators' disks and all addresses still deletes.
- **Holds:** After such a clone's `DROP`, the two ledgers differ, which only the original can see. Its collector writes a hold beside each record
  whose key its ledger lacks and whose table it lists. A hold has no author, since both have one name. The ledger decides again: a cluster that has
  the key obeys it, and the holder collects the record with its own references, so a restored catalog never blocks itself. It costs one
  ledger read for each record.
- **Still open:** A purge before the original's next pass, an original that is down for the whole retention, and REST catalogs, which have no ledger.
- **Next idea:** A token that each leader rotates in both its log and the storage. Whichever of the two rotates second finds a foreign token and
  stops all deletions. That covers REST and the purge, but no stopped original, which equals a moved one.
- **Last change:** A [token and database IDs](../claim-identity.md) have replaced the log ID and the holds.
- **Still open:** A `cp -a` of PostgreSQL's data directory, started on the original's port, has its ID and looks like a restart. On real processes, its `DROP` deleted a table that the original had not changed since the copy, and kept one that it had.
- **Start time:** A claim is now also bound to PostgreSQL's start time, so that copy deletes nothing. The cost is a new claim after each restart
  of the server; statements continue meanwhile. `CatalogFaultsIT.onlyTheOriginalOfACopiedDatabaseDeletesFiles` restarts it. A SQLite file that is
  overwritten in place and a REST address remain open: every value in them is copied, and a copy that is taken after the last write of a counter or
  token has that too.
- **Receipts:** The argument above covers only a copy that has every commit. One that lacks a commit differs from a restart. The clean-up of each
  commit now leaves a receipt in the storage: the key for a JDBC catalog, and the table's last sequence number and snapshot for a REST catalog. A
  catalog that lacks one leaves a marker, which stops all collection until a new claim. That covers a SQLite file that is overwritten in place and a
  REST address that leads to an older copy.
- **Not built:** SQLite's change counter catches up after a few commits, is not maintained in WAL mode, and a read of the file's header would drop the
  process's locks. A switch that enables collection in a REST catalog would repeat the claim, which is already an explicit command, and would protect
  nobody who sets it. A table that a REST copy lacks is no evidence, since another engine's drop looks the same.
- **Clones of memory:** A clone of a running machine has the token and the database's ID. Linux gives a process no VM generation ID, and a container's
  checkpoint has none. With a JDBC catalog, the clone now stops at the original's next commit, or when the original's collector has seen the receipt
  of the clone's drop, within a minute. With the type `iceberg`, both use one log, so the clone is an ordinary second cluster.
- **Proof for the rest:** A copy with every commit has the bytes that the original had, and the original has written nothing since. Until the original
  acts, the deleting cluster has exactly the inputs of an ordinary `DROP`. `CopiedDatabaseTest.aCopyWithTheOriginalsDatabaseIdKeepsTheOriginalsFiles`
  gives it those, with the same token, as in a clone, and stays an expected failure.
- **The proof, checked again:** It needs an original that writes nothing between the copy and the deletion. A heartbeat or a lease of the original would only shorten that window,
  since a stopped or paused original writes none, and `purge_garbage` deletes at once. Nor can the copy wait for its absence: the cluster without a copy would wait for itself. A value that
  differs in the copy would help, but the token, the address and the database's ID are all the inputs that it has, and a clone of memory has them all.
- **Cost of receipts:** Two listings, one empty file and one deletion in each clean-up, outside the statement's time, and in a REST catalog one more
  load. A restore in place needs a new claim. Not timed.
- **Test of receipts:** `DivergedCatalogTest`.
- **A REST copy whose original runs:** It stayed unprotected for the whole retention, since a drop or an expiry adds no snapshot and so has no receipt. The original's collector now compares
  each new record with its catalog, and writes a hold if the table still has its name or an expired snapshot (`GarbageHolds`). A drop's record follows the rename to a temporary name, and an
  expiry's its commit, so the catalog that made the change never shows that state. Only a claiming cluster writes holds, so a test copy delays nothing.
- **Failed attempts at that:** A table that the original lists equals one that another engine has registered again, so the marker that stops all collection would have stopped ordinary garbage. A hold
  delays one statement's records, and lapses with the file that it names. A search by UUID would find a renamed table, but needs a listing of the catalog each minute, and takes a second name of a table for
  a copy. Holds for views were built and removed: the reference server deletes a dropped view's metadata file itself.
- **Cost of holds:** One load of the table for each new record of a REST catalog and after a change of the leader, and one existence check before each deletion. Not timed. If another engine registers a dropped
  table again and removes it within the retention, its garbage may need a confirmation.
- **Test of holds:** `CopiedRestCatalogTest`. `aCopyKeepsTheFilesOfAnOriginalWithoutACollector` is expected to fail: a REST server writes nothing unless it is called, so an original that only other engines
  use leaves the copy's cluster with the inputs of an ordinary `DROP`. So does a purge before the original's next comparison.
