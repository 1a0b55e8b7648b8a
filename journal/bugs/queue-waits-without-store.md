# A waiting statement never failed while the store was down

- **Found by:** An independent tester of the gateway.
- **Symptom:** It stayed `QUEUED` beyond both timeouts. Where `GATEWAY_STORE_UNAVAILABLE` was reported, a detached write could still commit.
- **Cause:** A poll of a statement in memory never touched the store, and one error name stood for two outcomes.
- **Fix:** After `gateway.failover-timeout`, a statement that starts only by its own client gets `GATEWAY_STORE_UNAVAILABLE`, and is canceled when the store returns. A detached statement, or an attached client, waits until `gateway.queue.timeout` too and gets `COMMIT_OUTCOME_UNKNOWN`. So does a statement that the gateway cannot read, after the first timeout.
- **Failed attempts:** An earlier change declared the outcome of `GATEWAY_STORE_UNAVAILABLE` unknown, which weakened a promise.
- **Cost:** None.
- **Open:** A second client can start the statement with `attach_query`, through a gateway that reaches the store before the cancellation does.
- **Test:** `QueueIsolationTest`, `StoreFailureTest`.
