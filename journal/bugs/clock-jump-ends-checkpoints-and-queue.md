# A jump of the clock ended checkpoints and queued statements

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** After all clocks jumped 13 hours ahead for 6 s, a checkpoint was released and a waiting statement got `GATEWAY_QUEUE_TIMEOUT`.
- **Cause:** Both compared timestamps of the wall clock.
- **Fix:** The retention of a checkpoint excludes the logged steps of the clock. A gateway measures a wait by its monotonic clock, from the moment
  that it loads the statement.
- **Failed attempts:** None.
- **Cost:** A gateway that loads or dispatches a statement while its clock is wrong still counts the error against that statement.
- **Test:** `ResumeQueryTest.stepOfAllClocksDoesNotEndTheRetention` and `QueuedQueryHandleTest`.
