# An INSERT of several rows stored row fields by position

- **Found by:** A tester of the fixes in the planner.
- **Symptom:** `ROW(20 AS lon, 10 AS lat)` was stored swapped if VALUES, a union or COALESCE combined it with a row of other field names.
- **Cause:** The common type drops the names that differ, before the assignment sees them.
- **Fix:** `FieldOrderChecker` fails such a statement with `TYPE_MISMATCH`. The script was replaced by one that accepts this error, and
  still no swapped value.
- **Failed attempt:** Reordering the rows before they are combined caused row-alignment-changes-conditions.
- **Cost:** A statement that moved values between named fields now fails, and needs an explicit cast.
- **Test:** `CombinedRowsTest.displacedFieldOfAnAssignedValueFails`.
