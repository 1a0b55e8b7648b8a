# A split average of integers was not exact

- **Found by:** An independent tester of SQL and the connectors.
- **Symptom:** `avg` of 2^62 + 1 and -2^62 was 0.5, but 0.0 in a rollup or below a join.
- **Cause:** `SplitAggregation` summed the values as doubles.
- **Fix:** It sums them as decimals, as for `sum`.
- **Cost:** The first step of such an average has 128 bits. Not timed.
- **Test:** `PartialSumTest.averageOfIntegersOverGroupingSetsSumsExactly`.
