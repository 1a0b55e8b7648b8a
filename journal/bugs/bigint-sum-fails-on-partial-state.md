# A sum of bigints failed although its result fits

**Found by** an independent tester of the functions.

**Symptom.** Two files of 2^62 and of -2^62 gave `NUMERIC_VALUE_OUT_OF_RANGE` in two tasks, and 0 in one.

**Cause.** A task's partial sum was a `bigint`. So was the first step's sum where the planner splits an aggregation, as for grouping sets.

**Fix.** The partial state has 128 bits, and a split sum of integers is computed in decimals. A split sum of intervals, or of decimals near
38 digits, can still overflow in its first step: it has no wider type, and not splitting it would cost every product of decimals its early
aggregation.

**Cost.** The format `aggregate-state` changed. The time was not measured.

**Test.** `AccumulatorTest.partialIntegerSumsMayExceed64Bits` and `function-edge-cases.test`. `PartialSumTest` shows what remains.
