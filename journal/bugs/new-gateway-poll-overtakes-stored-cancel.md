# A new gateway relayed a poll before it had read a stored cancel

- **Found by:** A review of the tests that were deleted with the commit lease.
- **Symptom:** After a kill that got status 503, a restarted gateway could relay the write's next poll first, which begins its commit. It was shown with a locked table in PostgreSQL and a scripted cluster.
- **Cause:** `deliverBeforePoll` knows only the cancels that the gateway has loaded, and nothing waited for the first load. The remaining test used a read, which cannot show the order.
- **Fix:** Until its first read of the stored cancels has succeeded or failed, a gateway relays polls only for known reads and for statements that are younger than itself.
- **Limit:** If that read fails, writes go on, as they must in an outage of the store: the gateway cannot distinguish a stored cancel from none. `StoreFailureTest.aNewGatewayThatCannotReadAStoredKillRelaysNoPollOfItsWrite` is an expected failure.
- **Cost:** A gateway that starts while the store stalls holds the polls of other statements for up to 30 s.
- **Test:** `SharedPostgresStoreIT.aNewGatewayRelaysNoPollOfAWriteBeforeItsStoredCancellation`.
