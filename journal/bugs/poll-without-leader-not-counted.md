# A poll during a failover did not restart the client timeout

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** With a timeout of 100 s, a client that polled at 0 s, 85 s and 180 s got `ABANDONED_QUERY`, since there was no leader at 85 s.
- **Cause:** Since [failover-restarts-client-timeout](failover-restarts-client-timeout.md), a new leader inherits the idle time. That missed a
  poll or heartbeat that a gateway had answered, and one that the old leader had answered in the half second before it logged it. A leader
  that was cut off from the gateways also abandoned polling clients, as in 0.2.0.
- **Fix:** The gateway saves each such request in `pending_start`, and any gateway delivers it. A leader answers a client that was idle only
  once the restart of its timeout is logged. It abandons a gateway's query only after a probe that follows the timeout, and not in the 10 s
  after an interruption of the probes; that wait ends after 5 minutes. Result retention was not affected by failovers, since each leader
  restarts it, and now also counts the saved requests.
- **Failed attempts:** Rejected without a run: a HEAD request from the gateway's memory, which a restart loses and which misses the other two
  cases; and a full timeout from each new leader, which is the earlier bug. A column for the kind of request would have changed the
  checksum of an applied migration, so a heartbeat's ID has a prefix.
- **Open:** A request that reaches neither a leader nor the store is lost if its gateway stops before one of them returns.
- **Cost:** One write to the store for each query that is polled during an outage. A request after 5 s of silence waits for one log entry.
  A query without a client runs up to 5 minutes longer while no gateway reaches its cluster.
- **Test:** `GatewayFailoverTest.reportsTheRequestsThatReachedNoLeaderAfterGatewayRestart`, `FailoverTest.clientWhoseLastPollReachedNoLeaderKeepsItsTimeout`,
  `requestThatALeaderAnswersJustBeforeItsCrashRestartsTheClientTimeout` and `outageOfTheGatewaysDelaysAnAbandonmentForALimitedTime`.
  `StoreFailureTest.aPollThatReachesNeitherTheStoreNorALeaderOutlastsItsGateway` is an expected failure.
- **Closed later:** With [one owner](../one-owner.md), a gateway has the leader restart all client timeouts after an outage and at its start.
