# NULLs that pandas quotes are empty strings

- **Found by:** An independent tester of the fixes of file tables, on real clusters. 0.2.0 did not show it.
- **Symptom:** `count(city)` was 3 instead of 2 in a file of one column, and with `QUOTE_NONNUMERIC`.
- **Cause:** `""` is the empty string unless the file quotes every cell.
- **Fix:** None. Other writers produce the same bytes for the empty string, and the rule lets Bobbin read its own output. `"nullValues": [""]` gives the result of 0.2.0.
- **Cost:** None.
- **Why no fix is possible:** pandas 3.0.6 was run with `None` and with the empty string in the same row. It wrote identical bytes for both,
  in one column and with `QUOTE_NONNUMERIC`. DuckDB wrote that file of one column for the empty string too. Either reading is wrong for one
  of them, and an error would refuse every such file with an empty string.
- **Test:** `KnownTextIssuesTest`, as expected failures.
- **Later:** The open part was closed by [refusing ambiguous files](../csv-refuse-ambiguity.md), whose tests replace the expected failures.
