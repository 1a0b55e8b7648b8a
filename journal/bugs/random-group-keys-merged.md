# GROUP BY merged random calls

- **Found by:** An independent tester of functions and SQL syntax.
- **Symptom:** Two `uuid()` items under `GROUP BY 1, 2, 3` had the same value.
- **Cause:** Keys were compared by structure.
- **Fix:** A random item that a position or AUTO refers to becomes a column of its own.
- **Cost:** No format or protocol changed. Not timed.
- **Test:** `rewrites.test`.
