# The history failed a finished query

- **Found by:** An independent tester of the clients and the gateway.
- **Symptom:** A committed INSERT older than 5 minutes was listed as `QUERY_OUTCOME_UNKNOWN`, for good.
- **Cause:** The clean-up ran between the query's last response and the listing with its end, and took it for forgotten.
- **Fix:** The clean-up asks the leader, and records an unknown outcome only after a 404. A real end replaces an unknown outcome.
- **Cost:** The clean-up sends the leader a request for each query that it would end.
- **Test:** `GatewayHistoryTest.asksTheClusterAboutAnOldQueryThatIsNoLongerLive`.
