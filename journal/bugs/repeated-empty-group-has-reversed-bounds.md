# Reading a repeated group that matched empty text failed

- **Found by:** A developer of the regular expressions.
- **Symptom:** `regexp_extract('a', '(?i)(a|){3}a', 1)` failed with an internal error, as it does in Trino 483.
- **Cause:** Joni reports a start after the end for such a group.
- **Fix:** The group is empty. In 586 of 586 random patterns with reversed bounds, `java.util.regex` returned empty text too.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `RegexGroupTest`.
