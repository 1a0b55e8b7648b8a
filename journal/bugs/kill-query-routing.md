# `kill_query` could reach the wrong cluster

- **Found by:** A review of the code, as a lead that nobody had run.
- **Symptom:** With a computed ID the call went to any cluster, which could answer that the query does not exist. `select grouping() -- kill_query` got status 500.
- **Cause:** The gateway routes only by a literal, and caught only one of the parser's exceptions.
- **Fix:** With several clusters, a computed ID is refused with an error that says what to write. Any parser failure is left to the cluster to report.
- **Cost:** With several clusters, the ID must be a literal.
- **Test:** `GatewayQueueTest.refusesAKillWhoseClusterItCannotTell`, `RuntimeProcedureTest.findsNoTarget`.
