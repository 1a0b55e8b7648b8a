# Empty strings did not survive CSV output and input

- **Found by:** The list of known bugs, from earlier reviews of the file formats.
- **Symptom:** `""` was read as NULL, and a row of only such cells was dropped.
- **Cause:** Quotes were ignored for empty cells.
- **Fix:** `""` is the empty string in a text column, unless the header and the first 100 rows quote every cell.
- **Cost:** Writers that quote a NULL but not numbers, and pandas in a file of one column, now give empty strings. A row of only NULLs is still skipped (`FileLimitsTest`).
- **Test:** `TextMisreadTest`.
