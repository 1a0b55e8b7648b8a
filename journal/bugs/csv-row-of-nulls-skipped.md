# A CSV row of only NULLs is skipped

- **Found by:** The list of known bugs, from earlier reviews of the file formats.
- **Symptom:** The line `,` between two rows gives no row.
- **Cause:** A spreadsheet saves an empty row with the same bytes, and the manual of 0.2.0 promises that those are skipped.
- **Fix:** None. Reading the line adds false rows to ordinary spreadsheet files, and refusing it makes them unreadable without a declaration. Nothing else in the two files differs.
- **Cost:** None.
- **Test:** `FileLimitsTest`, as an expected failure.
- **Later:** The open part was closed by [refusing ambiguous files](../csv-refuse-ambiguity.md), whose tests replace the expected failures.
