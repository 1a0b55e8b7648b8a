# Timestamps with different offsets are ordered as text

- **Found by:** An independent tester of the clients and connectors.
- **Symptom:** `2024-10-27 02:30:00+02` sorted after the later `2024-10-27 02:10:00+01`, and `10:00:00Z` after `10:00:00.5Z`.
- **Cause:** A timestamp with an offset is read as `varchar`, and counted as ordinary text.
- **Fix:** [The check of the order](spreadsheet-formats-compare-as-text.md) refuses a column whose inspected timestamps differ in their offset, or in their
  length before `Z`.
- **Failed attempts:** None.
- **Cost:** Such a column needs `from_iso8601_timestamp` or a declaration, also for a range that the text would have answered correctly.
- **Test:** `TextOrderTest`.
