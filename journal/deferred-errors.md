# Errors of rows that a plan drops

## The problem

A plan evaluates conditions, join keys and aggregate arguments earlier than the query states them, and so on more rows. A dozen entries
in `bugs/` each forbade one such move for one list of functions, and most cost a plan: a lost hash key, a copied outer query, a condition
that ran last. Seven expected failures remained, among them every overflow.

## Options

| Option | Result |
|---|---|
| Add arithmetic to the functions that do not move | Tried earlier ([overflow-before-join](bugs/overflow-before-join.md)). Range joins lose their bounds, and keys become filters |
| Run the fast plan, and plan again without the moves after an error | Not built. It needs a second, correct planner, and a restart of a query that may have returned rows |
| Let the hash join treat a failed key as a wildcard | Not built. Exchanges, spilling, runtime filters and the division of hot keys would each have to replicate those rows |
| Let every pass move conditions freely, and defer the errors in one last pass | Chosen |

## The design

`ErrorDeferral` knows for each node whether an operator above can still drop its rows.

- A failing condition keeps its row (`$true_or_error`), and is evaluated again above the last such operator.
- Where its columns do not get that far, the row carries the error as text. A group has the least error of its rows. Columns that depend
  on a failed value are undefined, and no condition on them drops the row.
- An error crosses an aggregation, a window or the right input of an outer join only if decorrelation, eager aggregation or push-down
  marked its expression (`Speculation`). Otherwise every `row_number() = 1` would lose its rank limit to an error column.
- The domain of a correlation copies the outer query. Its errors are ignored, since the original raises them. An exact domain is needed
  only for `fail` and random calls.
- A row whose key fails cannot be hashed. If it is on the larger side, the key is the only condition, and no later condition reads the
  other side, a left join preserves it. Otherwise a second join pairs the failing rows by the other conjuncts.

This replaced `ConjunctSequence`, the guard copies of `ConjunctOrder`, and the rules of push-down and of domains. `needsGuard` remains as
an estimate: a key that divides or parses is expected to fail for many rows, so it still waits for the joins that drop them.

A sum is split the same way. `$sum_state` cannot overflow, and the range check runs on the groups that reach a result. The state of
decimals beyond 19 digits is the row that partial aggregation already exchanged.

## Measurements

Milliseconds at scale 1, from Parquet, in one process on 4 cores of a busy machine. Each figure is the best of a series of runs.

| Step | Query | Before | After |
|---|---|---|---|
| One error column for each aggregate argument | TPC-DS 99 | 42 | 79 |
| `min` skips a constant null | TPC-DS 99 | 35, 34 | 52, 45 |
| Failing rows are found by splitting the batch | A cast fails for half of `orders` | 164 | 616 |
| Kernels report their failing rows | The same | 118, 128 | 145, 142 |

The final code, in which the arguments of TPC-DS 99 share their failing operand, in three alternating runs:

| Query | Before | After |
|---|---|---|
| TPC-H 10, with row states | 195, 133, 164 | 179, 132, 153 |
| TPC-DS 4, whose division now takes part in join ordering | 675, 402, 514 | 452, 368, 337 |
| TPC-DS 72 | 167, 101, 108 | 129, 104, 117 |
| TPC-DS 99 | 58, 33, 41 | 35, 33, 41 |
| `l_partkey + l_suppkey > 1000` below a join | 57, 40, 52 | 59, 55, 63 |
| Two joins of `lineitem` on casts from text | 151, 98, 127 | 135, 159, 161 |
| `EXISTS` with a sum in its condition, below a join | 51, 35, 44 | 63, 68, 63 |
| A second key that can fail on both sides | 237, 141, 178 | 320, 350, 437 |

## Calls that cannot fail

Most calls that can fail in theory are sums and narrowing casts of small values, and they paid for second joins. `InRangeCalls` evaluates
such a call at the bounds of its columns, and defers nothing if it succeeds. The bounds of `ColumnStatistics` may come from a sample, so
tables have a separate `getColumnRange`. Conditions below a join that repeats their rows now store their errors instead of running again.

Milliseconds on two workers at scale 1, the best of three runs that alternate with 0.3.0, whose time is in parentheses:

| Change | Query | Before | After |
|---|---|---|---|
| Bounds | Both sides of a key are cast to `varchar(10)` | 732 (213) | 194 (184) |
| Bounds | Both sides of two keys are cast to `integer` | 488 (219) | 222 (134) |
| Bounds | A left join whose second key is cast | 258 (165) | 130 (136) |
| Bounds | Three `EXISTS` with arithmetic | 798 (546) | 443 (427) |
| Stored errors | A cast of `regexp_extract` on `orders`, joined with `lineitem` | 1135 (574) | 627 (563) |

## Pairs of failing rows

A comparison with 0.3.0 on 600 random queries, whose guard was outside the query block of up to three failing keys, had 31 timeouts and
one new error. Each join multiplied the failing rows by its other input, also in queries that had to succeed. Another 3,000 queries with
the guard inside the block had no new error.

| Change | Reason |
|---|---|
| A second join pairs one row for each combination of the values that later conditions read (`TestedColumns`) | Such rows are dropped together, and one error suffices |
| The failing rows are saved first, and their branch is removed if there are none (`ErrorBranches`) | The other input would be aggregated for nothing. The main join keeps its partitioning |
| The only key is guarded by the smaller input's row count, or that input's failing rows get a second join | The new error came from a preserved row whose other input was empty. An input that certainly has rows needs no guard |
| Columns are pruned after deferral | The union kept every column of both inputs, so the main join shuffled operands and error columns |

Six timeouts remain, each with an `OR` of keys, for which 0.3.0 ignored the errors.

CPU seconds of a cluster on 4 cores of a busy machine, on `consignments` at scale 3. Each figure is the median of three runs that
alternate with 0.3.0, whose figure is in parentheses. The first query ran once.

| Query | Before | First three changes | With pruning |
|---|---|---|---|
| 2% of 300,000 keys fail, below a semi join | over 18 (1.2) | 3.7 (1.2) | |
| A second key can overflow on both sides | 5.8 (2.0) | 4.8 (2.0) | 2.3 (2.1), with `bitwise_and` for `%`, which now has bounds |
| A cast on a dimension's key, below a semi join | 3.2 (2.1) | 2.3 (2.1) | 3.0 (3.0) |
| The only key is a cast, and the dimension is filtered | 3.7 (3.5) | 3.7 (3.5) | |

Not built: a branch in which a failing row continues alone, with undefined values for the other input. It is always linear, but fails for
a row all of whose pairs a later join drops.

## Parsed keys beside other keys

A key that divides or parses was a filter beside any other key, as many of its rows were expected to fail. That made
`CAST(a.text AS bigint) = b.k AND a.c = b.c` quadratic without any failure. It is now hashed: the second join compares no more pairs than the
filter did. The left join that preserves a failing row also hid the other input's columns from later joins, which then could not drop the
row. A second join now pairs such rows if a condition of the same query block reads those columns.

Seconds on two workers and 4 cores of a busy machine, in three alternating runs. The new build's JVMs were cold, and the old build's warm.

| Query | Before | After |
|---|---|---|
| 60,000 and 50,000 rows, and `c` has 5 values | over 8 in each run | 3.53, 0.39, 0.65 |
| 6 million and 50,000 rows, and the other key is unique | 0.39, 0.34, 0.34 | 0.90, 0.63, 0.60 |
| Four such left joins | 0.99, 1.11, 0.93 | 1.83, 1.19, 0.99 |
| The only key is a cast, and a later join reads both inputs | 1.47, 1.45, 1.29 | 2.76, 1.95, 1.71 |
| A fifth of 6 million casts fail, until the error | 0.16, 0.11, 0.11 | 5.10, 2.28, 1.76 |

Hashing every such key gave the four left joins 16 scans of the large table, and 4.3 s in one run. So above another second join, the key
stays a filter if the other keys are estimated to leave few pairs.

Saving the input instead of copying it does not lift the limit of 200 nodes, since a plan repeats a shared relation for each reader.
Beyond that limit, an inner join [repeats the other input's rows](bugs/long-series-of-failing-keys-is-not-hashed.md) under a key that only failing
rows have.

## Wrong guesses and limits

- `a = b + 1` was first exempt, as an overflow equals no value. That returned rows where Trino fails, so it is now a key like any other.
  Counts, ranks, date fields and narrow integers got bounds, so that `rank = rank + 1` still needs no second join.
- The second scans were blamed for the slow joins. Most of the time was in the unpruned columns.
- The second evaluation was first the condition itself. The estimator applied its selectivity twice (15,038 rows for 45,114 in TPC-DS 72).
- Second joins copy both inputs, which is exponential in a series of joins. Beyond 200 added nodes, an inner join tags or preserves
  its failing rows, and the other joins raise their errors at once.
- The pairs are still quadratic if later conditions read many distinct values of both inputs.
- The estimate of an inner join that became a left join is that of the left join.
- Deferral is no security boundary: `fail`, size limits and time still depend on dropped rows. Rows that a user must not see need a
  `BarrierNode` ([view barriers](view-barriers-and-random-calls.md)), which admits no expression that can fail.
