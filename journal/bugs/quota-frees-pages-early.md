# A quota frees pages although the spool has room (open)

- **Found by:** A comparison of the promises with the operations page.
- **Symptom:** On a nearly empty spool, a page gave RESULT_EVICTED 2 minutes after it was read, since its user's next result reached the
  quota. P3 promises 15 minutes unless spool space is short. 0.2.0 does the same, and its operations page says so.
- **Cause:** The result quota and the groups' spool limits free idle results as a shortage does.
- **Fix:** None stands. P3 was first changed to name the quota, which only weakened it. Commit c7f52535 then kept such results outside the
  quota until space was short. It was undone, since [it delayed repairs](evictable-results-delay-repair.md). Rejected without a run: failing
  the new query or holding it until the old result expires, since 0.2.0 runs it at once. No fix can be complete: if a request protected the
  earlier result, a user could hold a multiple of the quota by polling.
- **Cost:** None, since nothing changed.
- **Test:** `ResultRetentionTest.idleResultKeepsItsPagesAtAQuotaWhileTheSpoolHasRoom`, an expected failure.
