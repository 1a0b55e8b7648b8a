# A random operand was evaluated several times

- **Found by:** An independent tester of functions and SQL syntax.
- **Symptom:** `CASE random(2)` in a function matched no branch in a quarter of the rows, and the fields of a VALUES row came from different
  draws.
- **Cause:** The lowering repeated the operand.
- **Fix:** The CASE operand, a VALUES row, the key of NEAREST and the nested rows of JSON_TABLE are evaluated once.
- **Cost:** No format or protocol changed. Not timed.
- **Test:** `rewrites.test`, for CASE and VALUES. The other two were found by reading, and have no test that fails without the fix.
