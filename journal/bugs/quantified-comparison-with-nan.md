# ANY and ALL skipped NaN

- **Found by:** An independent tester of the planner, on real clusters of 0.2.0.
- **Symptom:** `1e0 = ALL (VALUES 1e0, nan())` was true. Arrays and rows with NaN were wrong too.
- **Cause:** Only the minimum and the maximum were compared, and both skip NaN. ALL used the opposite operator, and a NaN hid a null in the
  same value.
- **Fix:** `SubqueryPlanner` counts the NaN rows, negates the comparison itself, and treats every value that does not equal itself as one
  that may hold a null.
- **Cost:** Not timed.
- **Test:** `shared-relations.test`.
