# Emptying a drained cluster lost history reports and detached queries' errors

- **Found by:** An independent tester of recorded histories.
- **Symptom:** After eight drains whose cluster was killed at `DRAINED`, 2 of 600 sampled history entries lacked their whole SQL, stages and
  attempts. An outage of the store during the drain always did that. `attach_query` of a failed detached query gave NOT_FOUND. 0.2.0 has
  both.
- **Cause:** The drain ignored the history's buffer and its pending reports, and only the cluster was asked for an attached query's error.
- **Fix:** A cluster is `DRAINED` only once the store has every listed state and its report. `attach_query` takes the error from the history
  if the cluster has forgotten the query. Waiting for unread errors instead would have held a drain for 24 hours after each canceled
  detached query.
- **Second fix:** An independent tester of the fix got NOT_FOUND during an outage of the store. That is now QUERY_OUTCOME_UNKNOWN, as
  `StoreFailureTest.anAttachmentWithoutTheHistoryReportsAnUnknownOutcome` shows.
- **Cost:** A drain takes about a second longer, and waits while the store is down. The history has no error numbers or types, so an error
  that Trino does not define gets those of NOT_FOUND beside its own name and message.
- **Test:** `GatewayDrainTest.drainWaitsUntilTheHistoryHasEveryReport` and `attachmentGivesTheErrorOfAQueryOfAnEmptiedCluster`. The tester's
  script now restarts the store if the drain waits for it.
