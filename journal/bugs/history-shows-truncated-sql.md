# The history showed or kept a truncated statement

- **Found by:** The developers. It came with the [truncation of ended statements](statement-quota-expires-pages-early.md).
- **Symptom:** For a user near their share of `query.statement-memory`, the gateway reported 256 characters of a statement until the query expired, and permanently if no gateway ran in the 5 s after its end.
- **Cause:** The gateway preferred the leader's report to its own copy. The leader's 5 s also passed without a gateway.
- **Fix:** The gateway puts the saved SQL into a truncated report. `RetainedTexts` counts only the time in which a gateway probes the leader.
- **Failed attempts:** None.
- **Cost:** The gateway parses each report that it relays. For such a user, a report that an outage of the store, a failover or a backlog delays by over 5 s can still have the truncated text, since keeping it would refuse new statements.
- **Test:** `GatewayHistoryTest.reportsTheSavedSqlAfterTheClusterHasTruncatedIt`, `CoordinatorMemoryTest.textsStayUntilAGatewayCouldCopyThem`. `textStaysForAGatewayThatCopiesItLate` is an expected failure.
