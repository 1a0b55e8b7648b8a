# The failing keys of a long series of joins were not hashed

- **Found by:** The developer of [deferred errors](../deferred-errors.md).
- **Symptom:** After about five second joins, a key that can fail became a filter beside the other key, which is quadratic if that key has few values.
- **Cause:** A second join copies both inputs, so their number is limited.
- **Fix:** Beyond that limit, an outer, semi, anti or mark join is preceded by a mark join with a copy of its right input only (`CheckedKeys`). Only
  the rows whose key fails probe it, and it raises the error of the first pair that no other conjunct drops. Both keys are then hashed. Inner joins
  keep the filter, since a later join can drop such a pair by the other input's columns.
- **Failed attempts:** None.
- **Cost:** The right input is read once more for each side whose key can fail. Not timed.
- **Test:** `GuardedExpressionTest.eachParsedKeyOfALongSeriesIsHashed` and `lastKeyOfALongSeriesFailsOnlyForAPairThatRemains`.
  `eachParsedKeyOfALongSeriesOfInnerJoinsIsHashed` is expected to fail.
