# A failover failed queued queries

- **Found by:** An independent tester of recent fixes.
- **Symptom:** A queued query failed with `QUERY_QUEUE_FULL` after the leader was killed.
- **Cause:** A new leader plans queued queries again, in another order. A user's share depends on the free memory, so a large plan no longer fitted after the small ones.
- **Fix:** The plan of an inherited query only has to fit in seven eighths of `query.plan-memory`, together with all others.
- **Failed attempts:** None.
- **Cost:** After a failover, one user can exceed half of the quota. A queued query can still be refused if running queries, or statements that the old leader had not planned, raise the total above seven eighths.
- **Test:** `CoordinatorMemoryTest.acceptedPlansSurviveFailovers`.

## The remaining refusals

[Logged reservations](new-queries-displace-inherited-plans.md) left two cases, which a review of the known bugs led to.

- A plan that had grown by the failover, as with more files or workers, was refused if running queries held the rest of the quota. It is now
  planned again every 10 s while any query runs, until `query.max-queued-time`. `acceptedPlanThatHasGrownByAFailoverWaitsForRunningQueries` tests it.
- A queued resume logged no reservation. It was also charged beside its checkpoint, so it evicted that checkpoint when plans filled the quota, even
  without a failover. `PlanAccepted` now names the checkpoint, which counts once. `queuedResumeKeepsItsCheckpointWhilePlansFillTheQuota` tests it.
