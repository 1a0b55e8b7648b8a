# A line break after gzip data was refused

- **Found by:** An independent tester of the fixes of file tables, on real clusters. 0.2.0 did not show it.
- **Symptom:** A complete `.gz` file with an appended newline failed the query.
- **Cause:** Only zeros were accepted after a member.
- **Fix:** Line breaks are skipped too.
- **Cost:** Not timed.
- **Test:** `TextMisreadTest`.
