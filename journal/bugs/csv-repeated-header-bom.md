# A repeated CSV header was read as data

- **Found by:** An independent tester of the file connectors, on real clusters of 0.2.0.
- **Symptom:** `cat` of two Excel exports gave an extra row, and every column became `varchar`.
- **Cause:** The comparison was exact, so a byte order mark or another letter case defeated it. Files of one column were not checked.
- **Fix:** A row that starts with the mark is refused, and the comparison ignores case. In one column the repeat is refused unless other values have its character classes, as in a list of words.
- **Cost:** Not timed.
- **Test:** `TextMisreadTest`.
