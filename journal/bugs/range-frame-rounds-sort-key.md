# A RANGE frame rounded its sort key

- **Found by:** An independent tester of functions and SQL syntax.
- **Symptom:** With `RANGE 1e9 PRECEDING` over epoch nanoseconds, frames had later rows, in the wrong order.
- **Cause:** The sort key was replaced by its cast to the offset's type.
- **Fix:** The exact key follows the cast one as a second sort key, so it decides the order and the peers. The operator is unchanged.
- **Cost:** Such a window sorts by two keys. Not timed.
- **Test:** `rewrites.test`.
