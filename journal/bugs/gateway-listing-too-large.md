# A cluster's listing stopped or blinded the gateway

- **Found by:** An independent tester of the gateway.
- **Symptom:** After 250 statements with a source of 1 MB, a failover put the gateway in a crash loop. With a larger heap every listing failed, so ended queries counted toward limits.
- **Cause:** A summary had the whole source, and one response had all retained queries.
- **Fix:** A summary keeps 1,000 characters of the source, the listing has pages of 16 MB, and the history buffer takes at most a quarter of the heap.
- **Failed attempts:** None.
- **Cost:** A burst of states above that quarter drops the oldest from the history.
- **Test:** `GatewayMemoryTest`, `PagedListingTest`, `HistoryBufferTest`.
