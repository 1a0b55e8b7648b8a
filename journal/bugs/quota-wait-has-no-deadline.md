# A wait for a spool quota had no deadline, and lifted a group's quota

- **Found by:** An independent tester's reading of `QuotaWaits`; shown in the simulation.
- **Symptom:** A query that waited behind another was still waiting after 6 minutes, while later small queries arrived. A query whose last task took
  200 s computed it again and again. With `maxSpoolSize` or `maxSpoolSizePerUser` of 60 MB, 40 small queries that were already admitted took the spool
  to 144 MB while a larger one waited.
- **Cause:** A query that only waited behind others had no position in the order, so each later wait preceded it. A timeout that had passed while the
  dropped last task ran again started anew. The group's check acted only on its largest query, which was the suspended one.
- **Fix:** Every waiting query has a position, so finitely many precede it, each for one timeout. A timeout restarts only after the query has saved a
  task. Both kinds of quota leave out the waiting queries when they check another.
- **Other users:** An independent tester of the core found that a wait for one user's quota also suspended every large query of a group with `maxSpoolSize`, however
  high: an aggregation took 129 s instead of 16. A wait now records its quota, and precedes only queries under that one (`waitForAUsersQuotaSuspendsNoOtherUserOfTheGroup`).
- **Faults:** That tester also found that a pause of the gateway or the leader failed a waiting query after 150 s, because the result's idle time omits the pause and the timeout did not. Each wait for results
  now goes on while enough of them have had no request since its first 30 s (`waitForAQuotaOutlastsAnOutageOfTheGateways`, `longQueryWaitsForAResultThroughAnOutageOfTheGateways`). A wait after
  the admission no longer inherits the timeout of one before it (`waitForAQuotaAfterTheAdmissionHasItsOwnTimeout`).
- **Failed attempts:** A new timeout for every wait after progress let a stream of small results hold a large query for over 200 s, which an existing test forbids. Starting the timeout with the wait behind others was rejected: it would be nearly over when the query's turn comes.
- **Cost:** A query that exceeds the quota again without having saved a task fails by name, instead of waiting a second time.
- **Test:** `ResultRetentionTest.laterQueriesDoNotExtendAWaitBehindAnEarlierOne`, `waitForAQuotaDoesNotRestartWithoutProgress` and
  `admittedSmallResultsStayWithinAGroupQuotaWhileALargerOneWaits`.
