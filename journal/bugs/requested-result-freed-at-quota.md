# A result that had left its quota was freed despite new requests

- **Found by:** An independent reader of the manual. P3 was first widened to allow it.
- **Symptom:** A result was idle for 2 minutes while its user reached a quota. Its client then requested pages again, and got `RESULT_EVICTED`
  between two of them, as soon as less than half of the spool was free.
- **Cause:** The [mark as evictable](quota-frees-pages-early.md) was final, so that polling could not evade the quota.
- **Fix:** A marked result is freed only if it is idle at that moment, like any other. If it has had a request, it returns to its quota as soon as
  space is short, so its user cannot add to it. A query that needs its space waits up to 5.5 minutes for it to be idle. P3 has its earlier wording.
- **Failed attempts:** Three designs were rejected without a run. Counting it again at the first request fails the group's running queries on an empty spool.
  Counting it again after a failover, which restarts its timer, lets the failover fail a query. Never taking a result out of its quota makes the next
  extract wait 15 minutes.
- **Cost:** Four rules conflict: pages stay for 15 minutes while there is room, a request protects them, the next query need not wait for their expiry, and a quota
  is exact. The brief has the second, so the last gives way: requests can keep half of the spool, or after a failover one quota more.
- **Test:** `ResultRetentionTest.resultBeyondTheQuotaKeepsItsPagesInAShortageUntilItIsIdleAgain`, `requestsDoNotLetAUserHoldOverHalfOfTheSpool`,
  `idleResultIsFreedBeforeTheNextOneTakesOverHalfOfTheSpoolWithIt` and `failoverDoesNotReturnAnIdleResultToTheQuota`.
