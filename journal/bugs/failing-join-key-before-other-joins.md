# A failing join key ran before other joins

- **Found by:** An independent tester of the planner.
- **Symptom:** `JOIN orders o ON o.id = CAST(r.text AS integer)` failed for rows that another join drops.
- **Cause:** Such a key was an ordinary edge of the join graph.
- **Fix:** The edge also requires every input that can be joined to its failing side without it, unless that
  is a left or a many-to-many join. A key under TRY would have hidden real
  errors.
- **Cost:** Such a join is no longer ordered by cost. Not timed.
- **Test:** `GuardedExpressionTest.joinKeyIsComputedAfterTheOtherJoins`.
