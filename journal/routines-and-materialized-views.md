# Trino's properties, routines and materialized views

Scripts written for Trino failed on `SET SESSION`, on loops and `CREATE FUNCTION`, and on materialized views. The reference was a Trino 483 server with
a Hive catalog, and the in-process one with the memory catalog. Neither had Trino's Iceberg connector, so the staleness rules follow Trino's
documentation, not a comparison. The options below that were not chosen were rejected by reasoning, and not built.

## Session limits

A periodic check misses a query that ends between two ticks, so the limits are also checked before each task's commit is proposed, over the logged
totals plus the outcomes in flight. Sizes count winners only, so that a fault cannot push a query over them.

`query_max_memory` could have throttled a query as a resource group's limit does. That counts reserved memory, so 20 GB would have meant about 20 tasks
at a time on any cluster. It is compared with each task's peak instead.

A date is compared with text only if the text is constant and has the form `YYYY-MM-DD`. Casting every text to a date, or every date to text, would
make `dt >= '2024-1-5'` silently mean something else than it does on either a text or a date column. A bound such as `'2024-02'` or `'2024-02-31'`
sorts between two dates, so an inequality gets the neighbor that keeps the text's result. Casting the date to text would have lost pruning by statistics.

## Loops

A function's body was already one expression. A loop is one more call, `$loop(state, step)`, over a row of a signal, the result and the assigned
variables. The same row already merged the branches of `IF`, so `LEAVE` and `ITERATE` are further signals. A row-at-a-time interpreter would have
needed a second evaluator for every function.

The planner folds constants, runs each conjunct on a sample, and moves conditions below the joins that guard them. Each of those would run a loop on
values for which it never ends, such as the Collatz sequence of 0. `$loop` therefore has the properties of `fail()`, which all three leave alone.
The comparison with Trino found one cost: `SELECT DISTINCT f(x) ... ORDER BY f(x)` was refused, because the match skipped every
non-deterministic expression. It now skips only random ones. The script's query with a guarded Collatz loop is marked `not-trino`: Trino gave the same rows, but the oracle test took 273 s with it and 58 s without, on a busy machine.

Times for 1,000,000 rows, alternating with Trino 483 on the same four cores of a busy machine, with equal results:

| Routine | Bobbin, two workers | Trino, one node |
|---|---|---|
| Collatz steps (`WHILE` and `IF`) | 2.87, 2.35, 2.70 s | 2.24, 1.28, 1.06 s |
| One `IF` | 0.21, 0.19, 0.20 s | 0.53, 0.46, 0.36 s |

Trino was still warming up. Loops have not been profiled.

## Stored functions

Iceberg catalogs have no functions. Namespace properties have no conditional update in the REST protocol, and a new kind of object would have needed
commit evidence, garbage records and backups in each kind of catalog. An overload is therefore a view with a reserved name, and the connector did not change.

## Materialized views

A view plus a storage table is two objects, which a REST catalog cannot create, rename or drop together. One table with the definition in a property
is changed by one swap, and a refresh is `CREATE OR REPLACE TABLE AS`, whose commit was already exactly-once.
Replacing the whole definition reverted a concurrent `SET PROPERTIES` or comment, so the commit now replaces only the rows and that property.

Analyzing the query at each read would have checked access and freshness with no recorded state. It would also have listed the source files, and
failed while a source is down, which is what users materialize to avoid. A refresh records its sources instead, and a read checks the rules for those
names. The first version also opened `$files` to whoever passed that check. That was wrong: a table's history describes earlier refreshes, which had other sources.

Stored rows were served to sessions of any time zone, although `from_unixtime(x)` or an implicit cast had used the refresh's. Requiring the same zone
for every view would make all of them useless to JDBC clients in other zones. A refresh therefore walks the analyzed calls, and records its zone or locale
only if one can read it. The syntax tree does not suffice, since it lacks coercions.
