# The type `number`, and text that is not a key

PostgreSQL's `numeric` without a precision was read as text, so [`9.5` and `9.50` differed](bugs/postgres-numeric-compares-as-text.md) in groups and joins.
Trino 483 has the type `number` for it.

## Representation

| Option | Verdict |
|---|---|
| A new kind of vector | Not built. Every codec, hash table, sorter and spill format would need a case |
| Trino's bytes: a scale and a binary magnitude | Not built. Equal values have equal bytes, but every sort, range and `min` would have to decode them |
| Bytes in sort order: a class, an exponent and pairs of digits | Chosen. Hashing, grouping, sorting, windows and exchanges needed no change |

Only NaN needs code: `=`, `<`, `IN` and join keys must reject it. Unlike a double's, it sorts last even with `NULLS FIRST` and is the result of `max`,
as in Trino. So `x < ANY (...)` cannot use the maximum, and takes the general plan. Arithmetic decodes to `BigDecimal` row by row; the values come
through one JDBC connection, so that is not a critical path.

`number` is not `Types.isNumeric`. It does not coerce to `double`, and most callers of that method assume such a cast.

## Differences from Trino

- A sum is exact until its result, where Trino rounds each step to 200 digits. So it does not depend on the order of the rows, and the planner does not split it below a join.
- An exponent out of range is `NUMERIC_VALUE_OUT_OF_RANGE`, not an internal error.
- `checksum` and sketches hash other bytes, so their bits differ.
- A PostgreSQL value of more than 200 digits is an error, not rounded.

## Other unsupported types

A list of the types whose equal values have different text would miss every extension's. The connector lists the opposite: the types whose text is
canonical. Any other is refused as a key, by the analysis that already follows misordered text through a plan. That analysis stays, since CSV and JSON
columns and `money` need it; only `numeric` has left it. A cast to unbounded `varchar` is dropped as a no-op before it, so the remedy is `varchar(n)` or `|| ''`.

## Stored views

A view that was stored with `varchar` is stale by the existing check of its types. That does not help a materialized view: without a grace period its query
is never analyzed again, and a wrong `count(DISTINCT amount)` has the right type. A refresh now records a version. One without it is not used if a source has
such a column, which costs one catalog request for each PostgreSQL source and read, until the next refresh. Ignoring all earlier refreshes of PostgreSQL
tables would need no request, but would discard right snapshots. If the source table is gone, the stored rows stay readable.
