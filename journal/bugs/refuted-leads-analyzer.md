# Refuted leads of the analyzer

These results differ from Trino 483, but are not wrong. `docs/sql.md` now lists them, and `rewrites.test` has each.

- `CUBE (a, a)` gives four grouping sets, as the standard defines it. Trino gives two.
- `(SELECT a, b ... WHERE false) IS NULL` is true, as for one column. Trino gives false.
- `reduce_agg` folds from a null initial state. Trino returns null.
- `approx_percentile` of 9007199254740993 is 9007199254740992, an approximation. Trino fails.
