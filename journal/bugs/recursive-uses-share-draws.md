# Two uses of a recursive query shared their random values

- **Found by:** An independent tester of the planner, on real clusters of 0.2.0.
- **Symptom:** Two uses returned the same 1,000 `uuid()` values instead of 2,000 different ones.
- **Cause:** The IDs of the calls were keyed by the analyzed level, which all uses share.
- **Fix:** `NodeConverter` keeps the converted levels only while it converts the union of one use.
- **Cost:** Not timed.
- **Test:** `shared-relations.test`.
