# `kill_query` waited for its user's limit

- **Found by:** A review of the gateway's limits.
- **Symptom:** A call whose first poll came after 5 s waited for the query that it was to kill. So did one that had waited for a leader, behind a statement of its user's transaction.
- **Cause:** Only the registration exempted a kill. The check of a late first poll and the order of the queue did not.
- **Fix:** Both exempt it. A gateway recognizes a kill by its listed text, or by having registered it. The late first poll of a prepared call therefore passes only through the gateway that registered it.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `GatewayQueueTest.aLateFirstPollOfAKillIgnoresTheUserLimit` and `aKillThatWaitedForALeaderOvertakesAStatementAtTheUserLimit`.
