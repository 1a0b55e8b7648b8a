# A correlation on a constant beside an empty aggregate found no rows

- **Found by:** An independent tester of the planner, on real clusters of 0.2.0.
- **Symptom:** A sub-query counted 0 instead of 5 when the input of a global aggregate in the outer query was empty.
- **Cause:** `DomainBuilder` took that input for a superset of the outer rows.
- **Fix:** It never descends below an aggregate without keys.
- **Cost:** Not timed.
- **Test:** `shared-relations.test`.
