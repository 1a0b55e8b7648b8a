# What the fixes since 0.2.0 cost

Each file in [bugs/](bugs/) has its own cost. This table has those that a user or an operator can notice. A cost without a time was not
timed by itself.

| Kind | Cost | Bug |
|---|---|---|
| Speed | A relation that chooses among ties is saved instead of computed twice: 1.01 times the overnight suite's time | [Measurement](bugs/cost-of-computing-relations-once.md) |
| Speed | Each query waits for one sync on a spool node, and a write or a result of several pages for two | [log-tail-lost-with-spool-nodes](bugs/log-tail-lost-with-spool-nodes.md) |
| Speed | The last response of each query waits for one more commit of the log | [drain-forgets-readers](bugs/drain-forgets-readers.md) |
| Speed | Each spool node reads up to 10 MB/s of retained results | [k7-retained-result-not-scrubbed](bugs/k7-retained-result-not-scrubbed.md) |
| Speed | A commit checks each written file, and makes one more durable write | [unmounted-worker-loses-insert](bugs/unmounted-worker-loses-insert.md), [metadata-of-killed-commit-stays](bugs/metadata-of-killed-commit-stays.md) |
| Speed | A drop, an expiry and an orphan removal list every Iceberg catalog | [drop-deletes-table-of-another-catalog](bugs/drop-deletes-table-of-another-catalog.md) |
| Speed | A condition that can fail runs up to three times, and is not ordered by cost | [failing-condition-before-subquery](bugs/failing-condition-before-subquery.md) |
| Speed | Joins on a bucketed text column shuffle their rows | [bucket-join-misses-ill-formed-keys](bugs/bucket-join-misses-ill-formed-keys.md) |
| Speed | No row groups are skipped in files of unverified Parquet writers | [parquet-bounds-of-unverified-writers](bugs/parquet-bounds-of-unverified-writers.md) |
| Speed | Each local directory is read twice | [listing-omits-moved-file](bugs/listing-omits-moved-file.md) |
| Speed | A write to a gateway's SQLite store syncs two files | [corrupt-gateway-store](bugs/corrupt-gateway-store.md) |
| Speed | Each snapshot of the log is written twice | [snapshot-exhausts-all-coordinators](bugs/snapshot-exhausts-all-coordinators.md) |
| Speed | A commit to a JDBC catalog makes four to six more small queries | [origin-row-not-rewritten](bugs/origin-row-not-rewritten.md) |
| Speed | With several gateways, each statement reads the store twice more | [statement-overtakes-through-another-gateway](bugs/statement-overtakes-through-another-gateway.md) |
| Speed | Large scans are planned in turn, and wait for collections of garbage | [large-scan-burst-causes-elections](bugs/large-scan-burst-causes-elections.md), [heap-guard-causes-election](bugs/heap-guard-causes-election.md) |
| Speed | Repaired results are copied once more, and a spool node over 80% full compacts more | [repair-fills-spool-nodes](bugs/repair-fills-spool-nodes.md) |
| Speed | The manifests of a table with a reused column name are parsed once more | [foreign-mapping-voids-moved-names](bugs/foreign-mapping-voids-moved-names.md) |
| Speed | A poll after 5 s of silence waits for one log entry | [poll-without-leader-not-counted](bugs/poll-without-leader-not-counted.md) |
| Speed | A write with an `idempotency_key` loads its table once more | [keyed-retry-fails-during-commit](bugs/keyed-retry-fails-during-commit.md) |
| Availability | A write does not commit while no gateway reaches the leader | [k1-write-commits-after-cancel](bugs/k1-write-commits-after-cancel.md) |
| Availability | A drain waits for unread results, for up to 24 hours | [drain-forgets-readers](bugs/drain-forgets-readers.md) |
| Availability | No file is deleted while an Iceberg catalog is unavailable | [drop-deletes-table-of-another-catalog](bugs/drop-deletes-table-of-another-catalog.md) |
| Availability | A copy of a warehouse at another path is refused | [restored-copy-deletes-original](bugs/restored-copy-deletes-original.md) |
| Availability | A JDBC catalog that is restored at another address deletes no files until the operator confirms it | [copied-database-deletes-original](bugs/copied-database-deletes-original.md) |
| Availability | Statements on a catalog of the type `iceberg` wait for the commit of a `DROP SCHEMA ... CASCADE` | [drop-schema-cascade-not-atomic](bugs/drop-schema-cascade-not-atomic.md) |
| Availability | A copied gateway store fails its waiting detached statements | [older-store-repeats-detached-write](bugs/older-store-repeats-detached-write.md) |
| Availability | Two disks that diverged from a recovered log need the operator | [two-disks-from-before-a-recovery-need-the-operator](bugs/two-disks-from-before-a-recovery-need-the-operator.md) |
| Availability | Statements, plans and pages are refused or wait above a share of the heap | [result-columns-fill-all-coordinators](bugs/result-columns-fill-all-coordinators.md), [large-row-stops-gateway](bugs/large-row-stops-gateway.md) |
| Availability | Ambiguous CSV files and row assignments are refused | [csv-extra-cell-shifts-values](bugs/csv-extra-cell-shifts-values.md), [view-swaps-row-fields](bugs/view-swaps-row-fields.md) |
| Availability | If all spool disks hang, commits, errors and first pages wait for up to 30 s | [log-loss-without-working-spool](bugs/log-loss-without-working-spool.md) |
| Availability | After repeated short terms, a suspected query waits for up to 45 s | [suspect-suspended-for-minutes](bugs/suspect-suspended-for-minutes.md) |
| Availability | A coordinator with a wrong clock costs one more election whenever it wins one | [leader-clock-ahead-blocks-tables](bugs/leader-clock-ahead-blocks-tables.md) |
| Availability | Unread large pages take up to four times a gateway's heap on its disk | [stalled-reader-blocks-large-pages](bugs/stalled-reader-blocks-large-pages.md) |
| Availability | An imported file with a reused column name is refused if its import cannot be dated | [moved-name-outlives-its-column](bugs/moved-name-outlives-its-column.md) |
| Availability | A drain waits while the gateways' store is down | [drain-loses-reports-and-errors](bugs/drain-loses-reports-and-errors.md) |
| Availability | A task's last attempts can wait for a busy worker | [full-worker-disks-exhaust-retries](bugs/full-worker-disks-exhaust-retries.md) |
| Availability | A `chmod` or a new copy of a local file can fail a query that reads it | [file-replaced-with-equal-size-and-time](bugs/file-replaced-with-equal-size-and-time.md) |
| Format | `log`, `plan`, `worker-control`, `spool-control`, `spool-storage` and `aggregate-state` go from 3 to 4, so the upgrade is a drain | Many |
| Format | The gateway store migrates from 5 to 6, which 0.2.0 refuses | [detached-lost-in-gateway-queue](bugs/detached-lost-in-gateway-queue.md) |
| Format | A JDBC catalog has the table `bobbin_origins`, which 0.2.0 ignores. The catalog ledger stays at 2 | [copied-database-deletes-original](bugs/copied-database-deletes-original.md) |

## All fixes together

Release 0.2.0 (5cace0c4) and commit 7270d82d ran alternately, with the [same method](bugs/cost-of-computing-relations-once.md). All 108 timed
queries had the right rows.

| Run | Release 0.2.0 | 7270d82d |
|---|---|---|
| 1 | 11.47 s | 11.29 s |
| 2 | 7.86 s | 8.76 s |
| 3 | 8.38 s | 7.02 s |

The ratio of the medians is 1.04, and those of the three pairs are 0.98, 1.11 and 0.84, so the runs are too noisy to show a cost or a gain.
The processors waited between 0.4 and 48 s for their host in a run.

## The fixes since 0.4.0 together

Release 0.4.0 (0d2d0a22) and commit 6df094b0 ran the main job alternately, with the machine and the [method](where-the-time-goes.md) of its profile,
but with `--scale 50`. Each run spooled 2.69 GB, returned DuckDB's rows, and recomputed no saved task.

| In the order of the runs | Release 0.4.0 | 6df094b0 |
|---|---|---|
| No faults | 8.79, 6.35, 9.01 s | 6.30, 7.85, 6.65 s |
| Standard fault mix | 6.16, 6.61, 9.53 s | 7.28, 11.50, 7.93 s |
| CPU time of the tasks, no faults | 82, 85, 93 s | 84, 85, 79 s |

The ratio of the medians is 0.76 without faults and 1.20 with them. Both medians of 6df094b0 lie within the range of 0.4.0, so the runs are too noisy to
show a cost or a gain. The processors waited between 9 and 251 s for their host in a run.
