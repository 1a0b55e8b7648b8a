# A gateway without the store does not know an added cluster

- **Found by:** A second reading of the protocols for moves and cancels.
- **Symptom:** A gateway that is cut off from the store can serve the first run of a read that has moved to a cluster that it does not know. It can also confirm a kill by a `_gateway` ID that does not hold in such a cluster.
- **Cause:** Without the store, it proves that nothing has happened by asking every cluster that it knows.
- **Failed attempts:** **Open.** Both cases need a partition with the gateway and the old cluster on one side, and the store, another gateway and the new cluster on the other. No message crosses it, so the first side cannot distinguish it from an outage of the store in which nothing happens. One side must therefore stop. If the first does, no read finishes and no waiting statement can be canceled during any outage of the store. If the second does, because it may use only a cluster that every older cluster's log has recorded, then a cluster that is added to replace a lost one gets neither its reads nor the waiting statements. A lease only postpones the same choice. Both break a promise after one ordinary fault, so neither was built.
- **Limit:** No client gets rows of two runs, and the rows are those of a valid run.
- **Test:** `LostClusterTest.aGatewayWithoutTheStoreHonorsAMoveToAClusterThatItDoesNotKnow` and `UnknownClusterKillTest.aKillIsNotConfirmedIfTheGatewaysReachNoCommonCluster` are expected failures.
