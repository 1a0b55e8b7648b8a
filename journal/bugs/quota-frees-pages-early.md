# A quota freed pages although the spool had room

- **Found by:** A comparison of the promises with the operations page.
- **Symptom:** On a nearly empty spool, a page gave `RESULT_EVICTED` 2 minutes after it was read, since its user's next result reached the quota.
  P3 promises 15 minutes unless spool space is short.
- **Cause:** The result quota and the groups' spool limits freed idle results as a shortage does.
- **Fix:** At a quota, the leader logs `ResultMarkedEvictable` instead. Such a result counts against no quota, like a consumed stage. It is freed
  when a query lacks space, or less than a quarter of the spool is free and unreserved. A quota admits the same queries as before.
- **Failed attempts:** P3 was first changed to name the quota, which weakened it. Rejected without a run: failing the new query or holding it until
  the old result expires, since 0.2.0 runs it at once; and not counting idle results, without a record, since a request or a failover would make
  all of them count again.
- **Open:** A shortage frees such a result even if it has had a request since, or a failover. No fix keeps the other promises. The user's next query must
  succeed once the earlier result is idle, and both must then stay. If a request protected the earlier one again, the user could hold a multiple
  of the quota by polling, and fail other users' queries.
- **Cost:** The spool can be up to 70% full of such results. A query that needs more than the rest waits for their deletion.
- **Test:** `ResultRetentionTest.idleResultKeepsItsPagesAtAQuotaWhileTheSpoolHasRoom`, `userWhoReadsResultsOfSeveralTimesTheSpoolNeverWaits` and
  `resultsBeyondTheQuotaTakeNoSpaceFromAnotherUser`. `requestProtectsAResultBeyondTheQuotaInAShortage` is an expected failure.
