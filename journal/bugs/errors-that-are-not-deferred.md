# Some joins raise an error for a row that is dropped (open)

- **Found by:** The developer of [deferred errors](../deferred-errors.md).
- **Symptom:** The only key of a join fails although the other input is empty. A sub-query's correlation fails for a row that a later
  sub-query drops.
- **Cause:** These joins raise their errors themselves.
- **Fix:** None. Deferring them takes a second join, which about doubles the time of a query in which no row fails.
- **Cost:** None, since nothing changed.
- **Test:** `GuardedExpressionTest.onlyKeyOfAJoinDoesNotFailIfTheOtherInputIsEmpty` is an expected failure. The second symptom follows from
  the design; the one query that was tried did not show it.
