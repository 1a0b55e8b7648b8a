# A committed write got status 500 after a loss of the log

- **Found by:** an independent tester of the cluster.
- **Symptom:** The client of an INSERT that had committed got an unnamed error, so a resubmission duplicated the row.
- **Cause:** The refusal for an unknown query left the poll as an exception. A query whose plan was among the lost entries also got
  `COORDINATOR_LOG_LOST`, although it may be a committed write.
- **Fix:** Both get `COMMIT_OUTCOME_UNKNOWN`.
- **Cost:** A SELECT that the log has lost gets that error too, since nothing tells what it was.
- **Test:** `ResultDeliveryTest.queryThatTheLogHasLostHasAnUnknownOutcome` and `LogLossTest.queryWhosePlanIsLostHasAnUnknownOutcome`.
