# Incremental refresh of materialized views

Every refresh read all of its sources, although a night changes about 1% of them.

## Options

| Option | Covers | Why not |
|---|---|---|
| Delta rules for each operator, with stored counts and aggregate states | Joins of changed tables, and sums without a partition column | Hidden state in a table that other engines read; no `max` or distinct count after a delete. Not built |
| `table_changes` as the source of new rows | Appends | It reads two manifest lists for each snapshot, and has no statistics. Not built |
| New files for row-wise queries, and else whole partitions | Any aggregate and window, deletes and updates | Chosen. One changed row costs its partition |

## How it stays right

- A refresh stores a checkpoint: each Iceberg source's snapshot and schema, and one digest of everything else that the rows or files depend on. Anything unknown means a full refresh.
- `SnapshotDifference` compares the live entries of the manifests that two snapshots do not share, so it needs no ancestry and handles a rollback. It skips compactions by comparing only the runs between
  them. The new files of a run are read from its last snapshot, since a later compaction may have removed them.
- `ChangedPartitions` only proves which partitions cannot have changed. The plan is the whole query under a filter on the view's own key, so the rows are right even where the optimizer does not push that
  filter to the scans. For a source partition such as a day, the key is evaluated at its first and last value, and must be monotonic and equal at both.
- An unchanged input that is evaluated again must be reproducible. Otherwise the partitions could combine two different results of a `LIMIT`.
- A refresh without changes still commits a snapshot, which restarts the grace period and records the sources' versions. Each refresh returns the view's row count, as before.

## Measurements

The view joins 60 million rows in 100 daily partitions with 100,000 customers, and groups by day. Each night inserts 300,000 rows into a new partition and updates 300,000 in an old one.
The refreshes alternated on a local cluster on a shared, busy machine; the figures are the tasks' CPU time, and the first pair includes warm-up.

| Night | Incremental | Full | Ratio |
|---|---|---|---|
| 1 | 275 ms | 4,675 ms | 5.9% |
| 2 | 112 ms | 1,309 ms | 8.6% |
| 3 | 75 ms | 1,149 ms | 6.5% |
| 4 | 65 ms | 1,229 ms | 5.3% |

It reads 2.3% of the rows, including the whole dimension. The aim of 5% was missed at this size.

## Not covered

Changes of Delta Lake tables, of other materialized views and inside sub-queries, and sources that are partitioned only by buckets, cause a full refresh.
