# A FULL JOIN computed its inputs twice

- **Found by:** An independent tester of the planner, on real clusters of 0.2.0.
- **Symptom:** With a sub-query over both sides, or inside a correlated sub-query, a FULL JOIN over a LIMIT lost 300 of 1,000 right rows and
  repeated 300.
- **Cause:** It was planned as a left join and an anti join, each with its own copy of the inputs and of the condition.
- **Fix:** `FullJoinPlanner` numbers and saves the right rows, saves the left join, and finds the unmatched rows by number, so the condition
  also runs once. A correlated FULL JOIN that cannot be copied makes `Decorrelator` save the outer query and use a domain. The refusals of a
  random condition are gone.
- **Cost:** A FULL JOIN with a sub-query over both sides always saves two relations. Not timed.
- **Test:** `TiedRowsFuzzTest`, `nondeterminism.test`.
