# A jump of the clock ended checkpoints and queued statements

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** After all clocks jumped 13 hours ahead for 6 s, a checkpoint was released and a waiting statement got `GATEWAY_QUEUE_TIMEOUT`.
- **Cause:** Both compared timestamps of the wall clock.
- **Fix:** The retention of a checkpoint excludes the logged steps of the clock. A gateway measures a wait by its monotonic clock, from the moment
  that it loads the statement.
- **Failed attempts:** None.
- **Second fix:** An independent tester of the core found that the dispatch and each load from the store still used the wall clock. The
  dispatch now sends the monotonic wait. A stored statement has its machine's boot ID and monotonic time of arrival, which a restarted gateway
  uses. A gateway on another machine disregards a wait that exceeds the time since its previous listing of the queue by over 45 s.
- **Cost:** A gateway that starts with a wrong clock, on another machine or after a reboot, still counts the error against the statements
  that already wait. It cannot distinguish that from its downtime. The same holds for a read that another machine's gateway moves.
- **Test:** `ResumeQueryTest.stepOfAllClocksDoesNotEndTheRetention`, `QueuedQueryHandleTest` and `StoreFailureTest.aWrongClockDoesNotCountTowardAWait`.
