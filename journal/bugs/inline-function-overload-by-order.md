# An inline function took the first overload

- **Found by:** An independent tester of functions and SQL syntax.
- **Symptom:** With `(double)` declared before `(bigint)`, an integer argument was converted to double.
- **Cause:** The first coercible overload was chosen.
- **Fix:** The most specific one is chosen, and the call is AMBIGUOUS_FUNCTION_CALL if there is none.
- **Cost:** A call without a most specific overload now fails.
- **Test:** `rewrites.test`.
