# A sub-query did not match the same group key with other quotes

- **Found by:** A comparison with release 0.2.0.
- **Symptom:** A selected sub-query with `t."a"` was refused if GROUP BY had it with `t.a`.
- **Cause:** The fix of subqueries-merged-by-syntax compared the quotes of every identifier.
- **Fix:** Quotes count only inside the constructs whose names are case-sensitive, such as row types, windows, patterns and JSON_TABLE.
- **Cost:** No format or protocol changed. Not timed.
- **Test:** `grouping-keys.test`.
