# In a full spool, only one waiting query failed every 15 s (open for queries without a slot)

- **Found by:** An independent tester of the core, with a check of recorded histories.
- **Symptom:** Detached results filled the spool, and 23 admitted queries waited. They failed 15 s apart, instead of 30 s after their writes were refused.
- **Cause:** A failure defers the next one by 15 s if it frees 1% of the spool. The freed space was taken to be the query's estimate, even if it held nothing. Conversely, a query
  with a small estimate and large unfinished objects deferred nothing, so another one could fail just before that space was free.
- **Fix:** The freed space is what the query holds. The estimate counts only while one of its attempts has not reported its size in a refusal.
- **Failed attempts:** Ignoring the estimate altogether was rejected without a run: an attempt that has not written for 30 s can hold a large object.
- **Cost:** None measured. Queries that each may hold 1% of the spool still fail 15 s apart, since each failure can let the others finish.
- **Open:** A refused attempt keeps its slot, and a query's 30 s start at its own refusal. With 8 slots, the 23 queries now fail in groups, the last after 122 s instead of about 6 minutes.
  Failing a query before it has written was rejected without a run, since its output may fit. `queriesThatWaitForTheSlotsOfRefusedAttemptsFailWithThem` is an expected failure.
- **Test:** `SpoolCapacityTest.failureThatFreesNoSpaceDelaysNoOtherFailure`, and `queryWaitsForTheUnfinishedObjectsOfAFailedOneToBeDeleted` for the converse.
