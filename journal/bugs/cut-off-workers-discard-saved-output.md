# Workers that lost the spool for 15 s made the leader give up intact output

- **Found by:** an independent tester of the coordinator.
- **Symptom:** The workers could not connect to the healthy spool for 35 s. A query whose file had changed since its scan was saved failed
  with `FILE_CHANGED` after 16 s. Release 0.2.0 returned its rows.
- **Cause:** After a failed recomputation, an object is awaited for 60 s only if its nodes are absent. One that `ReadFailures` had marked
  was recomputed again at once, and the second failure ends the query. The failed reads of a worker that was itself paused or cut off
  counted against the object too.
- **Fix:** After a failed recomputation, reads must fail for another 60 s. An attempt whose worker was suspected gives no evidence.
- **Failed attempts:** Rejected without a run: clearing the evidence when a reader commits, since that reader may not have needed the object.
- **Cost:** A query whose output is really lost, and cannot be recomputed, fails 60 s later. An outage of over 75 s still fails such a query,
  as one of the nodes does.
- **Test:** `SpoolOutageTest.outputThatCannotBeRecomputedIsKeptWhileWorkersCannotReachItsNodes` and
  `failedReadsOfAWorkerThatWasCutOffStartNoRecomputation`.
