# A sum of intervals failed although its result fits

- **Found by:** The developer of the [same fix for integers](bigint-sum-fails-on-partial-state.md).
- **Symptom:** A sum over grouping sets of large intervals that cancel each other gave `NUMERIC_VALUE_OUT_OF_RANGE`.
- **Cause:** The first step of `SplitAggregation` had the result's type.
- **Fix:** It sums a day-time interval as a decimal number of milliseconds. A sum of year-month intervals is not split, since no function converts them to a number.
- **Failed attempts:** None.
- **Cost:** The first step of a day-time sum has 128 bits. An aggregation with a year-month sum no longer runs before a join or before the expansion of grouping sets. Not timed.
- **Test:** `PartialSumTest.intervalSumOverGroupingSetsFailsOnlyIfItsResultOverflows`.
