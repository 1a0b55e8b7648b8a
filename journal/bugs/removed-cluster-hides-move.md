# A poll of a moved read got status 404 after its first cluster was removed

- **Found by:** An independent tester, from the code.
- **Symptom:** A gateway that had not loaded the move yet answered that the cluster does not exist, which fails the client.
- **Cause:** It read the store only after a cluster's reply.
- **Fix:** It also does so for an unknown cluster.
- **Cost:** One read of the store for such a poll.
- **Test:** `LostClusterTest.aGatewayThatHasNotLoadedAMoveFollowsItAfterTheLostClusterIsRemoved`.
