# A restarted gateway exceeded the limits of live queries

- **Found by:** An independent tester.
- **Symptom:** With `maxLiveQueries` of 2, a user had 5 and 6 running queries after two restarts.
- **Cause:** The queue dispatched as soon as a leader was known, before the first listing of the cluster's queries.
- **Fix:** A statement under a user's or a cluster's limit waits for the first listing, and triggers it. A cluster that has had no leader for the gateway's first 10 s counts as empty until it has one, so that a lost cluster does not block the others.
- **Cost:** Users with a limit wait up to 10 s after a gateway's start, or a cluster's addition, if a cluster has no leader.
- **Test:** `GatewayConsistencyTest.enforcesALimitRightAfterARestart`.
