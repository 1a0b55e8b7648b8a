# NULLs that pandas quotes are empty strings

- **Found by:** An independent tester of the fixes of file tables, on real clusters. 0.2.0 did not show it.
- **Symptom:** `count(city)` was 3 instead of 2 in a file of one column, and with `QUOTE_NONNUMERIC`.
- **Cause:** `""` is the empty string unless the file quotes every cell.
- **Fix:** None. Other writers produce the same bytes for the empty string, and the rule lets Bobbin read its own output. `"nullValues": [""]` gives the result of 0.2.0.
- **Cost:** None.
- **Test:** `KnownTextIssuesTest`, as expected failures.
