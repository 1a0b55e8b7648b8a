# The failing keys of a long series of joins were not hashed

- **Found by:** The developer of [deferred errors](../deferred-errors.md).
- **Symptom:** After about five second joins, a key that can fail became a filter beside the other key, which is quadratic if that key has few values.
- **Cause:** A second join copies both inputs, so their number is limited.
- **Fix:** Beyond that limit, an outer, semi, anti or mark join is preceded by a mark join with a copy of its right input only (`CheckedKeys`). Only
  the rows whose key fails probe it, and it raises the error of the first pair that no other conjunct drops. Both keys are then hashed. An inner
  join must return those pairs, since a later join can drop them. Each row of one input is repeated under a tag that only the other input's failing
  rows have (`WildcardKeys`), which copies no plan. Still open: an inner join all of whose keys can fail preserves each failing row once, so a
  later join cannot drop it by the other input's columns.
- **Failed attempts:** Tags for such a join too. Its failing rows have no representatives, so each join multiplies them by its other input. With 2,000
  failing rows and two joins of 10,000 rows, a query that had failed in 1.7 s did not end in 35 s.
- **Cost:** The right input of an outer join is read once more for each side whose key can fail. An inner join processes twice the rows of the input
  opposite a failing key. Not timed.
- **Test:** `GuardedExpressionTest.eachParsedKeyOfALongSeriesIsHashed` and `lastKeyOfALongSeriesFailsOnlyForAPairThatRemains`.
  For inner joins, `eachParsedKeyOfALongSeriesOfInnerJoinsIsHashed`, `DeferredErrorFuzzTest.lastJoinOfALongSeriesCanDropARow` and
  `FailingKeyFuzzTest.joinAfterALongSeriesFailsExactlyIfAFailingCombinationRemains`. `onlyKeyAfterALongSeriesDoesNotFailForARowThatALaterJoinDrops`
  is expected to fail.
