# A write committed after its poll had got status 401

- **Found by:** A lead from the work on the gateway.
- **Symptom:** A token expired while a write ran. The client raised an error for the next poll, and the write committed. A changed password or signing key did the same, and a cancel with such credentials was lost.
- **Cause:** Every poll is authenticated, and a query outlives its last request by five minutes.
- **Fix:** At a statement's secret URL, the gateway also identifies a token that expired in the last 7 days, and credentials that it accepted in a recent poll. Such a client can cancel, and its poll is answered while the statement may take effect. It gets status 401 once the leader says that the statement is a read, has failed, or starts only on a valid poll. It never starts a statement, and gets no row but a write's count. For a 0.2.0 cluster, which ignores the request's header, the gateway [decides from the query's summary](expired-token-on-old-cluster.md).
- **Failed attempts:** The manual first called the outcome unknown, which weakened a promise. Canceling the query at the first refused poll was rejected: it would end detached writes, which outlive their tokens, and comes too late for a commit with a permit.
- **Cost:** The holder of both the URL and the old credentials sees a write's progress and row count. Removing a user no longer makes their running writes fail after five minutes, so kill those.
- **Open:** A gateway that never saw a since revoked password or key, as after its restart, answers 401 while the write goes on. It cannot tell that request from a stranger's.
- **Test:** `GatewaySecurityTest`, `UnattendedQueryIT.theLeaderReportsTheEffectOfAStatement`. The open case is an expected failure for a password and for a signing key.
- **Closed later:** With [one owner](../one-owner.md), a receipt in the URL identifies revoked credentials to any gateway.
