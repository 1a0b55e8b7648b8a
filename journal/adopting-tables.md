# Adopting tables and files, and the rest of Iceberg

A site that moves from Trino cannot copy its tables. `register_table`, `add_files` and `migrate` must refer to existing files without owning them,
and without becoming a way around the access rules.

## Access

| Option | Result |
|---|---|
| Only Trino's switches | Rejected. Any writer of one table could then name the directory of a table with a row filter. |
| Map a location to the tables that use it | Rejected. That needs every partition location of every Hive table, and every manifest. |
| A location needs `write` on every table of every catalog | Chosen, together with the switches. |
| A source table is resolved by name, as in a query, and must be unrestricted | Chosen for `migrate` and `add_files_from_table`, which so need no switch. |

Resolving by name was not enough. A file can hold a column that its Hive table has dropped, and a target with that column would show it. So
`FileValidator` compares, for each file, the source's own column bindings with what Iceberg's name mapping would read. The first version missed that
the mapping also keeps a column's earlier names. The same comparison refuses ORC files that match only by position, and foreign field IDs.

## Where the list of files is kept

Writing manifests during planning would let `EXPLAIN` leave files. Logging all metrics takes about 100 bytes for each column of each file. The log
therefore has only locations, versions and partition values, and the commit reads the footers again. On a busy machine, `add_files` of 100,000
small local files took 9.1 s through the gateway.

`migrate` creates a second table instead of replacing the Hive table, because the metastore has no conditional creation. A dropped table is
registered through the protocol of `undrop_table`, since a plain registration would race with a collector that has already listed the catalog.

## Who owns a registered table's files

The first version left that to the claims. That was wrong: a catalog of type `iceberg` registers only tables below its claimed `location`, and
`DROP` with `purge_garbage` deleted a PyIceberg table there. An unregistered table also lost the files that it shared with a listed one.

| Option | Result |
|---|---|
| Set `gc.enabled=false` | Rejected. It needs a new metadata file in the other catalog's table, keeps all later files too, and does nothing for an unregistered table. |
| Keep the files that are older than the registration | Rejected. It compares the storage's clock with the coordinator's. |
| A permanent record of the registered metadata file | Rejected. Another engine can expire that version's manifests and keep its data files. |
| List the files before the commit | Chosen. The collector reads all lists once for each batch of due garbage. That cost is not measured. |

Listing once before the commit missed a write that landed meanwhile. Each attempt now lists the version on which its swap is conditional. A REST
drop has no condition, so the list is written while the table has its temporary name. The records of other names' drops are discarded after the
commit, since the lists cover the time between. Protecting only the directory of a table with unreadable metadata was rejected: imported files are
elsewhere, and under a missing mount the directory is empty.

Iceberg's REST client deleted old metadata files after a commit if the table had `write.metadata.delete-after-commit.enabled`. Instead of a fix
for that call, `StorageFileIo` lets the library delete only what it has created through the same object. The reference server runs the same code,
which no client can stop, so such a table is not registered there.

## Other decisions

- A write to a branch runs the unchanged conflict checks on metadata whose `main` stands for that branch, and then moves the new snapshot. The
  records of commit attempts were named by the current snapshot, which two attempts on a branch share. They now use the added one.
- `table_changes` compares each snapshot with its parent. Refusing delete files, as Trino does, would have refused most of Bobbin's own `DELETE`s.
- `ANALYZE` stores the results of `approx_distinct` as properties. Theta sketches from the writers would pass through the log, at up to 32 KB for each
  task and column. A statistics file with a private blob type would displace Trino's. Neither was built.

Spark read migrated Parquet (with `INT96`) and ORC tables, a branch and optimized manifests. PyIceberg read the Parquet table and the branch.
