# A new gateway relayed a poll before it had read a stored cancel

- **Found by:** A review of the tests that were deleted with the commit lease.
- **Symptom:** After a kill that got status 503, a restarted gateway could relay the write's next poll first, which begins its commit. It was shown with a locked table in PostgreSQL and a scripted cluster.
- **Cause:** `deliverBeforePoll` knows only the cancels that the gateway has loaded, and nothing waited for the first load. The remaining test used a read, which cannot show the order.
- **Fix:** Until its first read of the stored cancels has succeeded or failed, a gateway relays polls only for known reads and for statements that are younger than itself.
- **Second fix:** A gateway that restarted while the store was down still forgot the kill. It now keeps the cancels that it has taken or read in
  `pending-cancellations-v1.json`, within 250 ms, and loads them before it serves. `StoreFailureTest.aKillPrecedesThePollOfItsWriteAfterARestartWithoutTheStore` tests it.
- **Why the rest stays open:** The poll can reach a gateway that never had the kill, while the store and every gateway that has it are down. Nothing that this gateway can
  read differs from a run without a kill, in which the brief requires the poll to reach its cluster. Status 503 says that the kill is not confirmed. `StoreFailureTest.aNewGatewayThatCannotReadAStoredKillRelaysNoPollOfItsWrite` is an expected failure.
- **Cost:** A gateway that starts while the store stalls holds the polls of other statements for up to 30 s. An unconfirmed cancel costs two writes of a small file.
- **Test:** `SharedPostgresStoreIT.aNewGatewayRelaysNoPollOfAWriteBeforeItsStoredCancellation`.
- **A flaky test:** `aKillPrecedesThePollOfItsWriteAfterARestartWithoutTheStore` failed once under load. It expected the error from the first poll, which the gateway holds for only 300 ms there, and that gateway's first
  read of the store ended a second after its start. The test now polls to the end, and the write commits at any poll that overtakes the kill, which the earlier one did not detect.
  With the load of `pending-cancellations-v1.json` removed, all three cases of the new test failed, because the write committed.
