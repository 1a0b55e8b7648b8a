# `fail` and random conditions run in the wrong order

- **Found by:** A tester of [deferred errors](../deferred-errors.md).
- **Symptom:** Such a condition failed for a row that a sub-query of its clause drops, unlike in 0.3.0. Nor did it guard a cast.
- **Cause:** It preceded the sub-queries, as if its errors could be deferred, and followed the conjuncts that raise deferred errors.
- **Fix:** It follows the sub-queries, and precedes those conjuncts.
- **Test:** `GuardedExpressionTest.conditionThatCannotBeDeferredRunsAfterSubqueries`, `conditionThatCannotMoveIsAGuard`.
