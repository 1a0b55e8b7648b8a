# Errors that P5 does not name can follow delivered pages (open)

- **Found by:** An independent reader of the manual. P5 was first widened to allow them, and has its earlier wording again.
- **Symptom:** A client that has received rows can get `CLUSTER_UNAVAILABLE`, or `GENERIC_INSUFFICIENT_RESOURCES` for a later page. It never gets an early end of the rows.
- **Cause:** The remaining pages are only in the lost cluster's spool. And the gateway and the leader [refuse a page](large-row-stops-gateway.md) that exceeds their share of the heap, whose size they
  learn only when they read it.
- **Why it stays open:** No attempt was made for either.
  - After a cluster's loss, a second run would give the client rows of two runs, which P3 forbids, so some error must follow. Calling it `RESULT_LOST` would only hide which fault occurred.
  - To refuse a result before its first page, the leader would need the largest page's encoded size, and the gateways' heap sizes. Streaming such a page would fail the client when a leader stops in mid-page.
- **Not a deviation:** Status 401 after expired credentials refuses a request, and does not end the query. `GatewaySecurityTest.aReadContinuesWithValidCredentialsAfterStatus401` reads the remaining rows.
- **Cost:** None, since nothing changed.
- **Test:** `LostClusterTest.onlyALostResultFailsAReadThatHasDeliveredRows` and `GatewayPageMemoryIT.oversizedPageFailsNoQueryThatHasDeliveredRows` are expected failures.
