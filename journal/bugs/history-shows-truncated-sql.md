# The history showed or kept a truncated statement

- **Found by:** The developers. It came with the [truncation of ended statements](statement-quota-expires-pages-early.md).
- **Symptom:** For a user near their share of `query.statement-memory`, the gateway reported 256 characters of a statement until the query expired, and permanently if no gateway ran in the 5 s after its end.
- **Cause:** The gateway preferred the leader's report to its own copy. The leader's 5 s also passed without a gateway.
- **Fix:** The gateway puts the saved SQL into a truncated report. `RetainedTexts` counts only the time in which a gateway probes the leader.
- **Second fix:** The collector's list of pending reports is in the store, so it fetched none during an outage. A report was then truncated, or lost if the outage outlasted
  the query in its cluster. `ReportFetcher` now fetches the report of an ended query whose state has waited a second for the store, and keeps it in up to a 32nd of the heap.
- **Failed attempts:** That fix does not close the bug: its memory is bounded too, a gateway's restart empties it, and it fetches 100 reports a second.
- **Cost:** The gateway parses each report that it relays. For such a user, a report that a long outage of the store, a failover or a backlog delays by over 5 s can still have the truncated text, since keeping it would refuse new statements.
- **Why it stays open:** The leader's memory is bounded and an outage of the store is not. For a user who keeps submitting, the leader must drop an uncopied text or refuse
  statements, and statements must run without the store. Dropping only when a new statement needs the memory would pass the test, which submits none, and leave that case as it is.
- **Test:** `GatewayHistoryTest.reportsTheSavedSqlAfterTheClusterHasTruncatedIt` and `keepsTheReportOfAQueryThatEndsDuringAnOutageOfTheStore`, `CoordinatorMemoryTest.textsStayUntilAGatewayCouldCopyThem`. `textStaysForAGatewayThatCopiesItLate` is an expected failure.
