# New queries displace queued plans after a failover (open)

- **Found by:** An independent tester of recent fixes.
- **Symptom:** A queued query fails with `QUERY_QUEUE_FULL` if new queries fill `query.plan-memory` during a failover.
- **Cause:** The size of a queued plan is not logged, so a new leader reserves nothing for it until it is planned again.
- **Fix:** None yet. Either log that size, or plan the inherited queries first.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `CoordinatorMemoryTest.acceptedPlanSurvivesNewQueriesDuringAFailover`, an expected failure.
