# Pages were freed as soon as their client had read past them

- **Found by:** An audit of the promises, and the recorded histories of an independent tester (8 failed fetches).
- **Symptom:** With a full spool or quota, a repeated fetch of a token gave `RESULT_EVICTED` seconds after the first fetch. P3 had been weakened to
  allow that. After a failover the pages were not freed, so the same series of extracts then failed with `EXCEEDED_SPOOL_LIMIT`.
- **Cause:** Release 0.4.0 took a request for page n as a receipt for the earlier pages, and kept those receipts in the leader's memory.
- **Fix:** That release and its log record are gone, and P3 has its earlier wording. A query that exceeds a quota only because of results that were
  read to the end waits until they have been idle for 2 minutes (`QuotaWaits`), before or after its admission. It fails by name after 2.5 minutes,
  if a client keeps requesting them. On a full spool, a query is refused after `query.spool-space-timeout`, as in 0.3.0.
- **Failed attempts:** At first only the largest result waited. An independent tester showed that the user's smaller results then had no limit, and filled the spool. They now
  wait behind it for up to its timeout, and small ones must fit the quota without it (`laterResultsStayWithinTheQuotaWhileALargerOneWaits`). Two designs were rejected without a run. Treating a fully sent result as acknowledged frees a last page that the
  client may request again. Holding back the last commit during the wait leaves its object unrepaired for minutes, so that output is dropped instead.
- **Cost:** Extracts that fill the quota run once in 2 minutes: 119 to 135 s for each in the simulation, where they did not wait before. The task that would
  have finished the result runs twice.
- **Test:** `ResultRetentionTest.pagesThatAClientHasReadPastStayWhenSpaceIsShort`, `nextResultWaitsUntilAReadResultLeavesTheQuota` and
  `waitForAQuotaEndsWhileAReadResultGetsRequests`.
