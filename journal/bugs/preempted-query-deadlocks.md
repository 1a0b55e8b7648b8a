# A preempted query and its competitor waited for each other

- **Found by:** An independent tester of the core. It was a regression of [the preemption](unfinished-objects-fill-spool.md).
- **Symptom:** Two queries that each fit in the spool saved no more tasks, without any fault. Both waits would have ended after 12 hours.
- **Cause:** The preempted query waits for its competitors to end. `GrowthLimiter` still ordered it first, since it had the least output left, and suspended the competitor behind it.
- **Fix:** `GrowthLimiter` leaves out preempted queries. The other waits of a running query have timeouts of minutes, and a preempted query never waits for another one.
- **Failed attempts:** Ending the preemption instead was rejected without a run: that query's write has just been refused, and the competitor has freed nothing since.
- **Cost:** None. If the competitor does not fit beside the preempted query's saved output, one of them fails by name, which is [an open bug](late-output-fills-spool.md). The tester's
  case is of that kind: it now ends after 94 s, with one result and one `SPOOL_CAPACITY_EXCEEDED`.
- **Test:** `SpoolCapacityTest.queryDoesNotWaitForOneThatWasPreemptedInItsFavor`.
