# The protection of an undrop ended before its request

- **Found by:** A reading of the code.
- **Symptom:** In a REST catalog, a request of `undrop_table` that arrived over a day late, and after the retention, registered a table
  without files.
- **Cause:** The undrop's record was due after one day.
- **Fix:** It is not due while the marker of its request exists. The `wait_reason` names that marker.
- **Failed attempts:** None.
- **Cost:** The garbage waits until an operator deletes the marker.
- **Test:** `GarbageOutcomeTest.anUndropWithAPendingRequestKeepsTheFilesBeyondADay`.
