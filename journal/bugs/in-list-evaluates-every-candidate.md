# An IN list failed in a candidate that its result does not need

- **Found by:** A lead from a reading of the code, which a developer confirmed against Trino.
- **Symptom:** `x IN (10 / y, 7)` failed for a zero `y` although `x` was NULL or 7. Trino returns NULL and true.
- **Cause:** IN does not propagate nulls, so the [fix for other calls](null-operand-does-not-guard.md) did not cover it.
- **Fix:** After an error in a candidate, `CallEvaluator` evaluates it only for the rows whose value is not NULL and equals no literal and no earlier candidate. Repeated sub-expressions have [their own fix](shared-operand-fails-after-null.md).
- **Failed attempts:** An expansion into an `OR` of equalities was rejected without a run, since it evaluates the value once for each candidate.
- **Cost:** After such an error, the candidates before it are compared twice. Not timed.
- **Test:** The cases with `IN (10 / y` and `IN ('n/a'` in `rewrites.test`, whose answers are Trino's.
