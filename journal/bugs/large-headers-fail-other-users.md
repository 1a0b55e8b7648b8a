# Slow POSTs with large headers got other users' requests refused

- **Found by:** An independent tester of the gateway.
- **Symptom:** While one user delayed the bodies of POSTs with large headers, another's prepared statement of 8 kB got status 503.
- **Cause:** The header budget refused a request at once, and could not take memory from a request whose headers were complete.
- **Fix:** A request waits for memory. It evicts connections that wait for their clients beyond a grace period, in any phase of a request. A POST that waits for its user's statement memory gives up with status 503 if its headers block others. While a pool is over half full, a response closes its connection, so ordinary load needs few evictions.
- **Failed attempts:** Limiting headers above 85 kB to half of the budget only raised the number of POSTs from 90 to several hundred.
- **Cost:** While the budget is full, a slow client with large headers can lose its connection, and others connect again for each request.
- **Test:** `GatewayPageMemoryIT.slowPostsWithLargeHeadersFailNoOtherRequest` and `pollsWithLargeHeadersWaitForMemory`.
