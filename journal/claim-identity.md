# A claim that no disk carries

## Problem

A [claim](garbage-collection.md) named the log ID and hashes of addresses. A clone of all disks with the same addresses had it, as did a cluster
whose catalog address led to a copy. Holds on the clone's garbage needed a running original, a ledger and a minute. Separately, the collector saw
another catalog only in a drop, and only after two of its commits or one late commit. The options were reasoned through, not measured.

## The cluster

| A stored token is bound to | Result |
|---|---|
| `/etc/machine-id` | A clone of the root disk has it. |
| The DMI UUID or a MAC address | Only root reads the first, and the second changes with each container. |
| An inode and its change time | A copy of the files lacks them, and a copy of the block device has them. |
| Those, the device number and the kernel's boot ID (chosen) | No disk has it. A rebooted coordinator gets the token from a peer. After a reboot of all, the operator claims again. |

Each coordinator without a token creates one, and the oldest wins, which needs no leader and no wait at the start. A replacement whose clock is
behind by more than the cluster's age therefore ends the claim, which loses no data. The first design returned the token in a response. A cloned
machine that boots with the original's configuration would have fetched it, so it is only sent to the configured addresses.

## The database

A hash of all databases in the claim's name would make each `DROP` wait for every catalog. The bindings are separate files, so a statement checks
only its own catalog, and the collector all of them. A `pg_basebackup` that starts without a promotion has the original's system identifier,
timeline and OIDs. The server's start time would tell it apart, but ends the claim at each restart, so its own address and port are used.

## Other catalogs

The collector now looks for metadata files without a successor, for drops, expiries and orphans. Failed commits leave such files too. Other
engines delete the manifest list of a lost attempt, and Bobbin's attempts have a key in the ledger or, without a snapshot, the writer's tag in their name.
That tag of 0.3.0 is back, so a directory catalog again collects its later versions after a restore. A second registration that was dropped
earlier looked foreign once its record was gone, so it leaves a tombstone. `purge_garbage` no longer overrides this evidence, since an erasure calls
it without having seen the reason.

Drop intents stay. They do not concern clones: they protect a table between its drop's commit and its record.

## What no design can see

- A registration, import or copy of the catalog that has written nothing to the table's metadata directory. `PeerCatalogTest` asserts that the storage is
  unchanged by it. This includes the original behind a REST address that now leads to a copy, and a physical copy that takes over its server's IP address and port.
- A clone of a running machine's memory with all its addresses.

Both expected failures give the cluster exactly the inputs of an ordinary `DROP`, so only a collector that never deletes passes them. These were rejected:

| Option | Why it closes neither |
|---|---|
| Move garbage to a trash directory | Iceberg's locations are absolute, so the other table breaks at the move, and is lost when the trash is emptied. |
| Delete only in `purge_garbage`, or after a confirmation | The caller declares sole ownership, as the claim does, and can be wrong in the same way. |
| A token that rotates in the catalog and in the storage | A copy that is taken after the last rotation has it. |
| Bind the claim to PostgreSQL's start time | It detects a copy that is started before the deletion, but each restart needs a new claim. REST and SQLite have no such value. |
| `register_table` writes a marker in the owner's storage | Other engines write none. |
