# A statement that was canceled as it left the queue had two history entries

- **Found by:** An independent tester of the history and the events.
- **Symptom:** Of 120 statements that were canceled just as their user's preceding query ended, over 30 had an entry and an event under their `_gateway` ID, and again under a cluster's ID. None ran.
- **Cause:** The dispatch registers a statement and then records the outcome in the store. If the cancel won that race, it wrote its own entry, and the registration was canceled and listed like any query.
- **Fix:** Before it cancels such a registration, the gateway writes its row as `REGISTRATION_WITHDRAWN`. No listing replaces that row, and searches, the usage and the events omit it.
- **Limit:** A registration stays visible if a restore of the store may hide its start, or if its gateway dies before that write.
- **Cost:** One write of the store for each lost race.
- **Test:** `GatewayRoutingTest.statementThatIsCanceledWhileItLeavesTheQueueHasOneEntry`.
