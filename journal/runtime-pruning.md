# Pruning by what a query learns

A `MERGE` of 400 rows into one of 1,000 partitions sent requests for 1,003 files. A join that selected two distant months of 24 read all 24. An
`integer` key joined with a `bigint`, and `day > (SELECT max(day) ...)`, read 100 times the bytes of a constant condition. One field of a `row` cost the whole column.

## Where splits are dropped

| Option | For | Against | |
|---|---|---|---|
| In stage planning, once the keys are saved | The stage has only the matching splits | The planner sees sizes, not values. The leader would fetch and decode keys, and every small dimension would need a stage of its own instead of being computed on each worker | Not built |
| On the worker, before the file is opened | No new stage or log record, and it works inside packs of splits | A skipped split is still logged, sent and decoded. The matching splits are adjacent, so few tasks have them | Chosen |

The second cost is the scheduler's to remove, by giving the rest of a long task to idle workers.

## Keys as ranges

`KeyRanges` has at most 1,024 ranges: the sorted keys, or above 16,384 rows the least and greatest key in each of 16,384 equal parts, joined across the
smallest gaps. They reach the readers as a search tree of `AND` and `OR` in the existing pruning predicate, so row groups, pages and ORC's row indexes needed no
change. `RangePruners` now compiles terms lazily, so that a test costs the tree's depth.

Below an aggregate or a window, all rows of a key must pass or none. A Bloom filter's false positive between two ranges would pass only in the row groups that are read, so such a
filter also tests the ranges. An optional filter skips that test.

A bound from a sub-query is a filter of one unbounded range. It comes from the join's `JoinBound`. A bound that fails is null and drops nothing, so the join still raises the error.

## Large sources

From 500,000 rows, a join on `(day, id)` may filter by the dominant key `id` alone, and a still larger one has a saved Bloom filter. With scattered IDs, neither skips a file. `PartitionKeyFilters`
adds a semi join with the distinct days of the source's scan, whose small runtime filter does. It costs a second scan of one source column. A `MERGE` of 600,000 rows into 2 of 100 partitions
reads 1.8 of 30 million rows. The first test, with 600,000 IDs, also passed without the rewrite; with a million it fails.

## Bounds of Iceberg files

The cached splits of a snapshot have no bounds: 16 bytes for each of 50 columns of a million files would be 800 MB. The planner names the columns that a filter may reach, and the
connector reads the manifests again for those that are clustered, which means that two files' ranges are disjoint. Identity partitions need no second read. A table with a name mapping gets
no bounds, since those of an import are trusted only after every footer has been compared with them.

## Fields

A field is a column of the scan, whose name has its path. For Parquet it is bound to its leaf and read like a top-level column, with its statistics, page indexes and dictionary. ORC reads a
row of that one field, because a child has no entry where its parent is null. `IS NULL` on a field prunes nothing, since a null count may omit the null parents.

The first version listed splits for the whole column. It read the right bytes but reported 1.16 MB for 0.35 MB, because a scan's first estimate is a share of the listed size.

## Not covered

- A saved Bloom filter has no ranges, so a very large source prunes only by identity partitions, as above. Other columns need a stage that saves the ranges.
- Bucket partitions, the manifests' bounds of fields, Delta Lake's logged bounds, and the fields of Hive tables, of directories with declared partition columns, and of tables under a row filter.
