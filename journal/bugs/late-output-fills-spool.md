# Queries with skewed output fail although they fit in turn

- **Found by:** random simulations of two to five concurrent queries, each of half the spool.
- **Symptom:** Up to four of five failed with `SPOOL_CAPACITY_EXCEEDED`. Failures occurred in 0 of 14 runs with uniform output, in 3 of 14 with
  all output in the first half of the tasks, and in 13 of 13 with all of it in the second half.
- **Cause:** `GrowthLimiter` projects from the tasks that ran first, which read adjacent input. By the time that late output shows, no query has room to finish.
- **State:** Open. A fix needs a random sample of every large stage, or must release one query's output and recompute it later.
- **Test:** `SpoolCapacityTest.queriesWhoseLastTasksHaveAllOfTheirOutputFinishInTurn` is an expected failure.
