# A quota frees pages although the spool has room

- **Found by:** A comparison of the promises with the operations page.
- **Symptom:** On a nearly empty spool, a page gave RESULT_EVICTED 2 minutes after it was read, since its user's next result reached the
  quota. P3 promises 15 minutes unless spool space is short. 0.2.0 does the same, and its operations page says so.
- **Cause:** The result quota and the groups' spool limits free idle results as a shortage does.
- **Fix:** P3 was first changed to name the quota, which only weakened it. Commit c7f52535 then kept such results outside the
  quota until space was short. It was undone, since [it delayed repairs](evictable-results-delay-repair.md). Rejected without a run: failing
  the new query or holding it until the old result expires, since 0.2.0 runs it at once. No fix can be complete: if a request protected the
  earlier result, a user could hold a multiple of the quota by polling.
- **Second fix:** The same marking, but all marked results are freed at the first check at which less than half of the spool is free and
  unreserved, instead of some of them every 15 s below a quarter. They thus take no more space than the default quota allows one user.
  [New requests protect them](requested-result-freed-at-quota.md) since a third change.
- **Cost:** One log record. At the default quota of 40%, the spool is soon short, so mainly lower quotas gain.
- **Test:** `ResultRetentionTest.idleResultKeepsItsPagesAtAQuotaWhileTheSpoolHasRoom` and
  `resultsBeyondTheQuotaLeaveHalfOfTheSpoolAndDelayNoRepair`.
