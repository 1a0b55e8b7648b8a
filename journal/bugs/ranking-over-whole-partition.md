# A ranking without ORDER BY failed on a large table

- **Found by:** An independent tester of the planner, on real clusters of 0.2.0.
- **Symptom:** `rank() OVER ()` failed with "rank is not an aggregate function".
- **Cause:** `AggregateWindowRewrite` took every function that ignores the order of peers for an aggregate.
- **Fix:** It also checks the kind of the call.
- **Cost:** Not timed.
- **Test:** `CopiedPlanTest.rankingOverADividedPartitionIsNoAggregate`.
