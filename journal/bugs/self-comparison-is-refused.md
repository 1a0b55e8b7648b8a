# A view that compares a column with itself was denied

- **Found by:** A review of the fix for [renamed columns](renamed-lookup-column-opened-filter.md). No release refused these views.
- **Symptom:** A view of a denied table, or a row filter, with `price BETWEEN price AND 100` or `CAST(price AS integer) = price` failed with `PERMISSION_DENIED`.
- **Cause:** Every comparison of a value with itself was taken for the trace of a rename, also where a cast or a coercion made the operands equal.
- **Fix:** It counts only for a column that an unqualified name in a sub-query has resolved to, which every such rename leaves.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `RuleMeaningTest.conditionMayCompareAColumnWithItself` and `viewMayCorrelateWithoutAQualifier`.
