# An exponential regular expression ran until it was canceled

- **Found by:** The list of known bugs, from a reading of the functions.
- **Symptom:** `(.*a){30}x` did not end on 60 characters.
- **Cause:** Joni backtracks without a limit.
- **Fix:** A search fails after a billion steps plus the cube of the length. A constant limit would refuse quadratic patterns on long texts, which end today.
- **Cost:** None measured. On a text of many kilobytes, the time limits of the query come first.
- **Test:** `RegexMatcherTest.exponentialBacktrackingFails`.
