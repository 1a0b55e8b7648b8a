# A write on a lost cluster got an error that reads as a failure

- **Found by:** A review of the manual's limits.
- **Symptom:** The client of an `INSERT` whose cluster was lost got `CLUSTER_UNAVAILABLE`, and the write could be committed or commit later. A cluster gives the same name to a write that certainly has no effect, so a program that repeats on it loaded the rows twice.
- **Cause:** `answerWithoutLeader` used one error for every statement. Only its message mentioned the unknown outcome.
- **Fix:** The error is `CLUSTER_UNAVAILABLE` only if the live listing or the history shows that the statement is a read, and otherwise `COMMIT_OUTCOME_UNKNOWN`.
- **Limit:** No fence stops the lost cluster's commit. That would need a record in every kind of catalog.
- **Cost:** One read of the history when a poll fails, if the gateway has no listing of the query. Not measured.
- **Test:** `LostClusterTest.onlyAReadWithoutRowsMovesAfterTheTimeout`, `GatewayFailoverTest.failsQueryAfterFailoverTimeout`.
