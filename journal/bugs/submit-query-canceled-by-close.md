# Closing `submit_query` canceled the submitted query

- **Found by:** An independent tester of the clients and the gateway.
- **Symptom:** `cursor.close()` without a fetch left the INSERT failed with `USER_CANCELED`.
- **Cause:** The client's DELETE of the call's last URL was a cancel of the query.
- **Fix:** The gateway treats that DELETE as the call's last poll, and never saves it.
- **Cost:** Closing a `submit_query` call does not cancel the submitted statement.
- **Test:** `GatewayFailoverTest.closingASubmissionLeavesItsQueryRunning`.
