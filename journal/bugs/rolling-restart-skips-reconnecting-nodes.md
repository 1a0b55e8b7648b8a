# A rolling restart just after a failover skipped healthy nodes

- **Found by:** An independent tester of the core, as a lead.
- **Symptom:** It printed that they were dead, and exited with 0, so an upgrade would have left them on the old release.
- **Cause:** A new leader lists a node as dead until it has reconnected, and the command believed its first listing.
- **Fix:** It skips a dead node only after it has watched one leader for 10 s.
- **Cost:** A rolling restart of a cluster with a dead node starts 10 s later.
- **Test:** `RollingRestartCommandTest.restartsAWorkerThatReconnectsAfterAFailover`.
