# New queries displaced queued plans after a failover

- **Found by:** An independent tester of recent fixes.
- **Symptom:** A queued query failed with `QUERY_QUEUE_FULL` if new queries filled `query.plan-memory` during a failover.
- **Cause:** The size of a queued plan was not logged, so a new leader reserved nothing for it until it was planned again. The same held for its result columns and `query.statement-memory`.
- **Fix:** `PlanAccepted` logs both sizes, and a new leader charges them before it takes a request.
- **Failed attempts:** Planning the inherited queries first was rejected without a run, since one slow plan would delay every new query.
- **Cost:** One small record for each query, which nothing waits for. A plan that was accepted in a leader's last 100 ms counts as new.
- **Test:** `CoordinatorMemoryTest.acceptedPlanSurvivesNewQueriesDuringAFailover`.
