# ALL evaluated its sub-query and its operand twice

- **Found by:** An independent tester of the planner, on real clusters of 0.2.0.
- **Symptom:** `1e0 > ALL (SELECT if(random() < 0.5, nan(), 100e0))` was true for a quarter of the rows.
- **Cause:** The test for NaN was a second sub-query with the same body.
- **Fix:** ALL is one sub-query that tests `NOT (x op row)` for some row. One more aggregate counts the NaN rows.
- **Cost:** Not timed.
- **Test:** `shared-relations.test`.
