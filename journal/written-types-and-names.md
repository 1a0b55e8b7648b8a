# Reading files by the types and names that they were written with

## Problem

Testers found three ways in which a table's present schema changed the meaning of its files.

- After a `date` was promoted to a `timestamp`, the library decoded days as microseconds, and a `DELETE` removed 3 rows instead of 1. A
  replacement, a rollback and an append did the same for any pair of types, since only the newest snapshot's schema was checked.
- pandas and DuckDB give a column without values a numeric type. One empty export made `7 / 2` return 3.5, or a text column unreadable.
- An imported file was misread or refused once another engine had reused a name, merged the manifests and expired the snapshots.

## Iceberg types

| Source of a file's types | Result |
|---|---|
| The length of a bound | Used for promotions, as the specification prescribes (`FileBounds`). It cannot tell `long` from `double`, or one scale from another. |
| The manifest's header, or the snapshot's schema | Not built: a merge and an expiry remove them. |
| None, ignoring the bounds and partitions of each retyped field | Not built: an ordinary replacement would lose its partition pruning. |
| One footer for each commit in a manifest | Chosen (`WrittenSchemas`, `TypeChanges`). It outlasts all maintenance. |

`ManifestScanner.forEachFile` makes the check, so scans, deletes, statistics, metadata tables and compaction share it. A type that the
specification does not promote is refused, not converted, because the library would reinterpret its partition values in the next commit.
Only tables with a retyped field or removed schemas read these footers, once for each manifest and process. While files with a promoted
date remain, a filter on that column prunes files, but no manifests. Neither cost was timed.

## Parquet types

The union ignores each leaf whose null count equals its value count. It uses the counts of untrusted writers too, since the reader checks
every value anyway. The counts alone missed three of eight kinds of file on a cluster: `INT96` columns, lists from Polars, and files without
statistics. `EmptyLeaves` therefore reads the levels of a small chunk without bounds, if the files disagree about its column's type.

A table of lossless pairs of types was not built. `LosslessCast` casts each value, casts it back, and compares, which needs no kernel
for each pair. Such a cast may change the order (9 and 10 as text), so its bounds prune nothing.

## Names of imported files

`ImportSchemas` takes the schema of an import from its manifest's header, or from any metadata file that has its snapshot. The metadata log
had been [rejected](bugs/moved-name-outlives-its-column.md) for its 100 reads. They are now cached, stop when all snapshots are found, and
happen only in a table with a name mapping and a reused name or removed schemas. The three expected failures of `SchemaHistoryTest` pass.

A header with the schema ID 0 in a partitioned manifest may have an importer's own field IDs. It counts only if the file has metrics, and
none for the field that has the name now.

The guess from the sizes of 100 columns is deleted. It could only refuse, and it took a column past the 100th for a dropped one of equal
size. Once no schema, header or metadata file records a reuse, the mapping defines the rows, and `SparkInteroperabilityIT` compares them
with Spark's. The selection by metrics stays where the schemas do record one: without it, maintenance would move values that are read
correctly today.

In 60 seeded histories on a cluster, Bobbin and PyIceberg renamed, dropped and added three names between imports without metrics. All 60
were read correctly, also after the manifests were merged, the snapshots expired and the schemas removed. Their metadata logs were complete.

Spark's `add_files` fails for a file with the columns `a` and `d` after Bobbin has renamed `a` to `d` and added `a`, when the mapping gives
both names to one field. Moving `a` would end that, but Spark would then misread every earlier import, and its compaction would store the
result. The failure stays. After a column comment by Spark, the import succeeded and Bobbin read both files correctly.
