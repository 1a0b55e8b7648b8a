# A query with saved output failed although its competitor could be preempted

- **Found by:** An independent tester of the spool's waits.
- **Symptom:** Two queries each needed 205 MB of a spool of 300 MB. The one with 30 of 40 tasks saved failed, although the other held only an unfinished object.
- **Cause:** Only the query that was furthest over its reservation was considered for [preemption](unfinished-objects-fill-spool.md).
- **Fix:** Among the queries over their reservations, one that can be preempted goes first.
- **Failed attempts:** Preempting a query within its reservation was rejected without a run, since it would lose its work to one with endless output.
- **Cost:** If the remaining query does not fit either, it fails at least 15 s later than before, and the preempted attempts run twice.
- **Test:** `SpoolCapacityTest.queryWithUnfinishedOutputIsPreemptedBeforeOneWithSavedOutputFails`.
