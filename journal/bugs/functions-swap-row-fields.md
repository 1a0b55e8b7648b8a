# Rows that a function combined were stored by position

- **Found by:** An independent tester of the SQL fixes.
- **Symptom:** `SET route = route || ROW(20 AS lon, 10 AS lat)` stored lat = 20. So did `map_concat`, `lag`, `reduce`, `USING` and `WITH RECURSIVE`.
- **Cause:** Their implicit coercions drop or replace the field names before the assignment sees them.
- **Fix:** `FieldOrderChecker` inspects every implicit coercion that reaches an assigned value, and fails with `TYPE_MISMATCH`. The script
  was replaced by one that accepts this error, and still no swapped value.
- **Cost:** A statement that moved values between named fields now fails, and needs an explicit cast.
- **Test:** `CombinedRowsTest.displacedFieldOfAnAssignedValueFails`.
