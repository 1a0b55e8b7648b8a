# The check of text order missed common markers and numbers

- **Found by:** An independent tester of the file connectors.
- **Symptom:** `max` of 9, 100 and 25 was 9 beside a JSON `""` or `"7"`, or beside `<NA>`, `(null)`, `--` or `..`. So it was for `,5` among decimal commas,
  `+5` among negative numbers and an unsigned 64-bit integer. `2024-01-01T09:00:00` sorted after `2024-01-01 18:00:00` in a column that also has a date.
- **Cause:** Each of those values alone made its column ordinary text, which turns [the check](spreadsheet-formats-compare-as-text.md) off. ISO timestamps
  had no cause at all.
- **Fix:** `LocalNotations` knows more markers, and records traits that are a cause only together: a quoted number or a blank string with an unquoted
  number, a plus sign with a negative number, and `T` with a space. No value is converted.
- **Rejected:** A blank string as a marker would refuse ISO dates beside `""`, whose order is right. Every `+49` or long integer as a number would refuse
  telephone and card numbers.
- **Cost:** Such a column needs a declaration or a conversion to be ordered or copied. Inference reads on for a JSON column that has only `""`, as for one of
  nulls. The format `plan` 6 has a new component. `LateTextOrderTest` took `9` beside `"10"` for ordinary text, and now uses `"ten"` and two quoted numbers.
- **Test:** `TextOrderTest`.
