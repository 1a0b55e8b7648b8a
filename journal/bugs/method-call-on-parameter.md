# A method of a parameter was not found

- **Found by:** An independent tester of functions and SQL syntax.
- **Symptom:** `tag -> tag.upper()` failed with FUNCTION_NOT_FOUND.
- **Cause:** Only a column could be a receiver.
- **Fix:** Lambda parameters and function variables can be too.
- **Cost:** No format or protocol changed. Not timed.
- **Test:** `rewrites.test`.
