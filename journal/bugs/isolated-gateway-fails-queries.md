# A gateway that was cut off from a healthy cluster failed its queries

- **Found by:** An independent tester of the gateway.
- **Symptom:** Behind HAProxy, statements failed with `CLUSTER_UNAVAILABLE` although the other gateway reached the leader.
- **Cause:** HAProxy checked only liveness.
- **Fix:** HAProxy also checks `/health/ready` and `/health/clusters`, and uses a gateway alone while only it passes one of them.
- **Failed attempts:** None. Readiness as the only check would send polls to a paused gateway during each failover.
- **Cost:** Four more checks a second for each gateway.
- **Open:** With several clusters, HAProxy has no preference if each gateway reaches some of them and neither all.
- **Test:** `gatewayThatReachesNoCoordinatorFailsNoQuery`.
