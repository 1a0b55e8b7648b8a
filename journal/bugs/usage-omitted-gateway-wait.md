# Usage omitted the wait of a statement without tasks

- **Found by:** An independent tester of the gateway.
- **Symptom:** A `SHOW` that had waited 8.5 s in the gateway counted with 0.
- **Cause:** The coordinator reported the whole duration of such a statement as queued, so the usage discarded the figure.
- **Fix:** The coordinator reports the gateway's wait, and the usage counts it.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `GatewayStatementTest.aStatementWithoutTasksIsQueuedOnlyInTheGateway`.
