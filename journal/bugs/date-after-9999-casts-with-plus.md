# A date after 9999 was cast to text with a plus sign

- **Found by:** An independent tester of functions.
- **Symptom:** The cast of the day after `9999-12-31` to `varchar` or `json` gave `+10000-01-01`. Trino gives `10000-01-01`.
- **Cause:** Casts used the text that clients get, which has the sign in Trino too.
- **Fix:** Those casts omit the sign.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** The last query of `function-edge-cases.test`.
