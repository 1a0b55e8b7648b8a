# An operand failed although the one before it was NULL

- **Found by:** An independent tester of SQL and the connectors.
- **Symptom:** `a + 10 / b` failed for a NULL `a` and a zero `b`. Trino returns NULL.
- **Cause:** A call evaluated every argument for every row.
- **Fix:** After such an error, `CallEvaluator` evaluates that argument only for the rows without an earlier NULL. Repeated sub-expressions have [their own fix](shared-operand-fails-after-null.md).
- **Cost:** One repeated batch, and a gather for the later ones, only after an error. Not timed.
- **Test:** The two cases with `x + 10 / y` in `rewrites.test`. The reference interpreter of `ExpressionCompilerTest` now also stops at a NULL operand.
