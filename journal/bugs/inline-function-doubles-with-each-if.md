# An inline function doubled with each IF

- **Found by:** An independent tester of functions and SQL syntax.
- **Symptom:** 16 consecutive IF statements exceeded the limit of 1,000,000 operators.
- **Cause:** The rest of the function was copied into each branch.
- **Fix:** `FunctionBody` merges the branches into one row of the assigned variables, and a value whose copies would exceed 500 operators is
  bound to a lambda parameter.
- **Cost:** A merged or bound assignment is evaluated even if the result does not need it, as in Trino.
- **Test:** `rewrites.test`.
