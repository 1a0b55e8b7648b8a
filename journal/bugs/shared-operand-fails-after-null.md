# A repeated operand failed although a NULL or a match had decided the result

- **Found by:** The developer of the fixes for [null operands](null-operand-does-not-guard.md) and [IN lists](in-list-evaluates-every-candidate.md).
- **Symptom:** `x IN (y * y, y * y + 1)` overflowed for a NULL `x`. Trino returns NULL.
- **Cause:** A repeated sub-expression is computed first, for all rows.
- **Fix:** After the first error of a shared call, the projection is compiled again without sharing the later operands that can fail. One with a
  random call starts that way.
- **Failed attempts:** None.
- **Cost:** One repeated batch after an error. Not timed.
- **Test:** The cases with `y * y` in `rewrites.test`, whose answers are Trino's.
