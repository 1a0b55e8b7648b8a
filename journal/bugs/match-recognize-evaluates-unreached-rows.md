# A DEFINE condition failed on a row that the pattern never tested

**Found by** an independent tester of the functions.

**Symptom.** `PATTERN (H B)` failed with an overflow in the condition of `B` on the header row.

**Cause.** A condition that does not read the match is evaluated for the whole partition at once, on the assumption that it cannot fail.

**Fix.** If that evaluation fails, `MatchPath` evaluates the label only where the pattern tries it.

**Cost.** None unless a row fails.

**Test.** `function-edge-cases.test` in `SqlScriptTest`, with Trino's answer.
