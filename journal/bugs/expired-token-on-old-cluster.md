# On a 0.2.0 cluster, an expired token started a write

- **Found by:** An independent tester of the gateway.
- **Symptom:** With a new gateway in front of a 0.2.0 cluster, an INSERT whose every poll had an expired token committed. `EXPLAIN ANALYZE INSERT` whose token expired committed and then got status 401.
- **Cause:** The gateway [forwards such polls](token-expires-during-write.md) with a header that the old leader ignores, and that leader does not report a statement's effect.
- **Fix:** Unless the listing shows a newer leader, the gateway first reads the query's summary. It forwards no poll of a query that has not started, and recognizes `EXPLAIN ANALYZE` of a write by its first tokens.
- **Failed attempts:** None.
- **Cost:** One more request to a 0.2.0 leader for each poll with expired credentials.
- **Open:** The summary lacks the prepared statements, and the gateway does not look inside `EXECUTE IMMEDIATE`. A prepared `EXPLAIN ANALYZE` of a write on a 0.2.0 cluster therefore gets 401 after its commit, as every write does in 0.2.0.
- **Test:** `GatewaySecurityTest.anExpiredTokenHasTheSameAccessOnALegacyCluster`. The open case is an expected failure.
- **Closed later:** With [one owner](../one-owner.md), such a prepared statement gets `COMMIT_OUTCOME_UNKNOWN` instead of 401.
