# A long zone name in a CSV cell deposed every leader

- **Found by:** An independent tester of [the comparison of splits](text-forms-conflict-between-splits.md), which caused it.
- **Symptom:** `max` of a column with a late timestamp whose zone name had 9 MB made each leader step down for as long as the query lived.
- **Cause:** The zone is a part of the logged `TextNotation`, and its pattern had no length limit, so the entry exceeded the log's. Any name that ended in
  `UTC` or `Z` counted as UTC.
- **Fix:** A zone name has at most 62 characters, and a longer one is ordinary text. Only the spellings of UTC are accepted without inspected values, which
  bounds the notations of a column.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `LocalNotationsTest`.
