# An interval literal could omit a middle field

- **Found by:** An independent tester of functions and SQL syntax.
- **Symptom:** `INTERVAL '01:30:00' DAY TO SECOND` was one day and 30 minutes.
- **Cause:** Each later field was optional by itself.
- **Fix:** Only trailing fields are optional.
- **Cost:** A literal that omits a middle field now fails.
- **Test:** `rewrites.test`.
