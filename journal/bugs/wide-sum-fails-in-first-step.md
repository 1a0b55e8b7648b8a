# A sum of wide decimals can fail although its result fits

- **Found by:** The developer of the [same fix for integers](bigint-sum-fails-on-partial-state.md).
- **Symptom:** A sum over grouping sets of values near 10^38 that cancel each other gives `NUMERIC_VALUE_OUT_OF_RANGE`.
- **Cause:** The first step of `SplitAggregation` returns a decimal of 38 digits, and no wider type exists.
- **Fix:** None.
- **Failed attempts:** None was run. Not splitting these sums would cost every sum of wide decimals its early aggregation. Summing the high and the low digits separately needs a division of 128 bits for each row.
- **Cost:** None, since nothing changed.
- **Test:** `PartialSumTest.decimalSumOverGroupingSetsFailsOnlyIfItsResultOverflows`, an expected failure.
- **Later:** [Deferred errors](../deferred-errors.md) fixed what this entry leaves open, and its expected failures pass.
