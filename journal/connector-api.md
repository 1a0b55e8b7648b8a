# The connector API

## Problem

The planner and the operators depended on one module with every connector and its libraries. Its API returned all splits as one list, could
not narrow a table before statistics were read, held a task's CPU permit during object store requests, and named Iceberg's procedures and
table properties.

## Decisions

The rejected options were judged from the code, and not built.

| Decision | Rejected option, and why |
|---|---|
| A handle lists its pushdowns as plan records. | An opaque payload: `EXPLAIN` cannot print it, and each connector must keep handles distinct, or the planner merges scans of different rows. |
| Columns go to the split listing and the scan, not into the handle. | Columns in the handle: scans of different columns could no longer be merged into one. |
| Filters are offered once, after the first predicate push-down. | An offer after join ordering: the statistics of the whole table would have been loaded by then. |
| A selection of fewer than 256 Parquet row groups borrows the table's sample, unless it is tiny. Row counts and bounds are its own. | A new sample for each partition filter, which can read as much as the query. The price is a poor estimate for a column that correlates with the partition. |
| Each listed split carries a lower bound of its rows. | A bound for each batch: the splits under a `LIMIT` would depend on batch boundaries, and so on timing. |
| Only blocking loads leave the planning thread. | A listing that runs wholly in the background evaluates the user's filter without the planner's throttle and array size check. |
| A scan stays a blocking `BatchSource`, and its waits release the CPU permit. | Operators that return futures: every operator would change, and a task has its own thread anyway. |
| All splits of a remote table are opened in the background. | Releasing the permit while the task opens a split: it could hold a cache's lock, for which the holders of all permits wait. |
| A wait for storage is not reported as blocked time. | Reusing the wait for the spool, which was the first design. The scheduler excludes that time from speculation, and takes it as a sign of a slow spool. |

## Measurements

6,000,000 rows in 60 daily Parquet partitions; two workers, all nodes on 4 cores of a shared machine; the Python client. Each cell has the
median in ms of three alternating runs, with 15 local or 9 remote queries a run on random days. Every answer equaled DuckDB's. The store has
30 ms to the first byte. The new build also has other changes since 0.3.0, and the gains were not measured one by one.

| Query | Local, 0.3.0 | Local, new | Store, 0.3.0 | Store, new |
|---|---|---|---|---|
| `count(*)` of one day | 70, 41, 41 | 32, 24, 23 | 151, 131, 129 | 135, 119, 120 |
| Filtered aggregate of one day | 76, 49, 46 | 57, 46, 43 | 199, 173, 174 | 207, 180, 175 |
| `LIMIT 150000` | 106, 75, 74 | 52, 43, 38 | 215, 191, 184 | 191, 173, 169 |
| Aggregate of all days but one | 230, 168, 135 | 184, 138, 126 | 603, 501, 505 | 569, 506, 507 |
| Join of one day with the later ones | 178, 114, 109 | 153, 112, 109 | 489, 396, 396 | 481, 412, 421 |

Releasing the CPU permit gained nothing for these single queries, and the remote join was 4% and 6% slower in two runs. A worker admits only
50% more attempts than it has threads.

## Not solved

- A files catalog lists the whole table and reads every footer in `findTable`, and Iceberg reads all manifests for its row count. Both
  happen before the listing that a `LIMIT` or a cancel can end. [A later change](planning-large-tables.md) addresses this.
- Tasks start only after the listing, since the log seals all splits at once. A `LIMIT` above a remaining filter lists every split.
- `SavedRows` go through the log, which suits only small tables.
- No connector needs aggregates yet, so the planner does not offer them.
