# An unrelated CAST let a write store swapped row fields

- **Found by:** An independent tester of the planner.
- **Symptom:** A write that `FieldOrderChecker` refuses succeeded, with swapped fields, once its WHERE clause had a CAST between the same types.
- **Cause:** Explicit casts were recognized by their pair of types.
- **Fix:** They are recognized by the instance of their target type. The instance of the call would not do, since the analysis of aggregations rebuilds calls.
- **Cost:** None.
- **Test:** `CombinedRowsTest.castInAConditionDoesNotExcuseADisplacedField`.
