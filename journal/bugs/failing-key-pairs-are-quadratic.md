# Many failing keys make an inner join quadratic before it fails (open)

- **Found by:** A tester of [deferred errors](../deferred-errors.md).
- **Symptom:** With an invalid key in 2% of `part`, its join with `lineitem` below another join exceeded a limit of 6 s at scale 1.
  0.3.0 raised the error in 0.1 to 0.5 s.
- **Cause:** Each failing row is paired with every row of the other input, and the pairs fill an exchange before the error is raised.
- **Fix:** An outer join raises the error at its first such pair. An inner join cannot, since a later join may drop the pair. It pairs only rows that
  differ in the columns that later conditions read. The bug remains where both inputs have many such rows.
- **Failed attempts:** Returning each failing row once, with undefined values for the other input, raised the error in 2.1 to 2.8 s. But the
  keys of later joins were then undefined too, and a star join without invalid rows took 221 ms, against 108 ms in 0.3.0.
- **Why it stays:** A failing row counts as a match of every row, so the query must fail exactly if one of those pairs passes the later conditions.
  For arbitrary conditions on both inputs, and no passing pair, that takes a test of each pair: with `bitwise_and(a.x, b.y) = 0`, the outcome
  decides the orthogonal vectors problem, for which no algorithm much faster than quadratic is known. An `OR` of keys has the same pairs. Only a weaker promise makes it linear.
- **Test:** `GuardedExpressionTest.rowWhoseKeyFailsIsNotPairedWithEveryRow`. `failingRowsAreNotPairedIfALaterConditionReadsBothInputs` is an expected failure.
