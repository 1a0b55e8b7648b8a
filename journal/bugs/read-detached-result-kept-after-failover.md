# A failover made read detached results impossible to free

- **Found by:** an independent tester of the cluster.
- **Symptom:** After a failover, a user's queries failed with `EXCEEDED_SPOOL_LIMIT` because of a detached result that had been read.
- **Cause:** Only the leader's memory knew that the result was read.
- **Fix:** The flag is part of the replicated `Delivery`.
- **Cost:** See [drain-forgets-readers](drain-forgets-readers.md).
- **Test:** `ResultRetentionTest.detachedResultThatWasReadIsFreedAfterAFailover`.
