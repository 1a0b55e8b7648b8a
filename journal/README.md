# Journal

One file for each design decision: the problem, the options with their numbers, and what failed.
[`bugs/`](bugs/) has one file for each bug: who found it, its cause, its fix, what that cost, and its test.
[One table](cost-of-fixes.md) has the main costs.

- [Finding slow operators with analyst queries](analyst-queries.md)
- [The analyzer](analyzer.md)
- [The baseline](baseline.md)
- [The block codec](block-codec.md)
- [Testing for the bugs of other engines](bugs-of-other-engines.md)
- [Cardinality estimates](cardinality-estimates.md)
- [Round trips and result pages](client-protocol.md)
- [Correlated sub-queries without a copy of the outer query](correlation-without-copies.md)
- [Fault tests that cannot race with their query](deterministic-fault-tests.md)
- [Aggregating before joins](eager-aggregation.md)
- [Expression evaluation](expression-evaluation.md)
- [Faults that the first scheduler did not notice](failure-detection.md)
- [Reading files as they come](file-formats.md)
- [Dividing one text file into splits](text-splits.md)
- [The first runs on separate machines](first-scale-run.md)
- [Matching Trino's functions](function-conformance.md)
- [Functions that were slower than Trino](function-speed.md)
- [Regular expressions and JSON paths](regular-expressions-and-json-paths.md)
- [Keeping stock clients alive through failovers and gateway kills](gateway-failover.md)
- [An embedded store that survives a kill](gateway-store.md)
- [Queries that outlive their clients](detached-queries.md)
- [Hash tables for joins and aggregations](hash-tables.md)
- [Hot window partitions](hot-windows.md)
- [Committing to an Iceberg catalog once](iceberg-commits.md)
- [MERGE, UPDATE, DELETE and maintenance](row-changes.md)
- [JIT warm-up and the fixed cost of a task](jit-warm-up.md)
- [Managing local processes](local-processes.md)
- [Operating the service](operating-the-service.md)
- [One partitioner for the cache and for spilling](operator-partitioning.md)
- [The row path](row-path.md)
- [Key transforms, and the row path's scalar passes](key-transforms.md)
- [The optimizer does not use Calcite](optimizer-without-calcite.md)
- [Workers with far more tasks than cores](oversubscribed-workers.md)
- [The Parquet scan](parquet-scan.md)
- [Writing Parquet](parquet-writer.md)
- [Promise check](promise-check.md)
- [Oracles for the query fuzzer](query-fuzzer.md)
- [The fixed cost of a query](query-latency.md)
- [The Raft log: transport, restarts and elections](raft-log.md)
- [Rooflines of the scan, the spool and a stage boundary](rooflines.md)
- [MATCH_RECOGNIZE as a function over arrays](row-patterns.md)
- [Scaling from 8 to 250 workers](scaling.md)
- [The scheduler: state, log round trips and simulation](scheduler.md)
- [Plans, messages and log records are Java records](serialization.md)
- [The spool with cold data](spool-cold-data.md)
- [Spool data path](spool-data-path.md)
- [Spool replication: fan-out or chain](spool-replication.md)
- [Stage planning](stage-planning.md)
- [Stage shapes, broadcasts and saved filters](stage-shapes.md)
- [Stragglers](stragglers.md)
- [Committing a table change exactly once](table-commit.md)
- [Checksums for table files](table-checksums.md)
- [Statistics without ANALYZE](table-statistics.md)
- [Running the tests in parallel](test-parallelism.md)
- [What TPC-DS showed about the optimizer](tpcds-plans.md)
- [Web UI](web-ui.md)
- [Window aggregates through the grouping interface](window-aggregates.md)
- [Fitting a worker into 512 MB](worker-memory.md)
- [Which tasks write a table's files](write-distribution.md)
- [What the optimizer may not move, merge or repeat](view-barriers-and-random-calls.md)
- [Making a query fail alone in the coordinator](query-isolation.md)
- [Logical rewrites that shuffle less](shuffling-less.md)
- [Recovery that weighs its cost](recovery-cost.md)
- [The cost of a lost rack and of slow nodes](fault-cost.md)
- [Who waits for a slot](slots.md)
- [The measurements of release 0.1.0](first-release-measurements.md)
- [Measuring on real machines and unseen queries](reference-clusters.md)
- [Sharing and bypassing exchanges](sharing-and-bypassing-exchanges.md)
- [An independent review before the release](release-review.md)
- [A check as a new analyst and a new operator](new-user-check.md)
- [Timings on one machine before the second release](release-timings.md)
- [The long promise checks](long-promise-checks.md)
