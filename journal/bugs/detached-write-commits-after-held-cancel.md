# A detached write can commit after a cancel that got status 503

**Still open.**

- **Found by:** A review of the [cancels that reach no leader](../held-cancels.md).
- **Symptom:** The gateways are cut off from a working cluster. A cancel gets status 503, which the Java clients ignore, and the detached write commits.
- **Cause:** A detached write needs no poll to commit, and the cancel cannot reach its leader.
- **Why no fix exists:** To the leader, a gateway that is cut off and holds a cancel equals one that is dead. It must commit in both cases or in neither, and the
  purpose of a detached write is to finish without its client's path. The gateway has said that the cancel is not confirmed, and the driver discards every status and error of that request.
- **Failed attempts:** Release 0.3.0 chose to wait, with a lease from the gateways. [An outage of the gateways then failed overnight writes](gateway-outage-fails-detached-write.md),
  [a slow store stopped all commits](slow-store-stops-commits.md), and [a cloned gateway still committed](cloned-gateway-commits-after-cancel.md). A second reading looked for a weaker wait.
  One for any gateway misses the cancel in another that is also cut off from the store. One with a time limit delays every commit in an outage, and only sets the length of the partition that shows the bug.
- **Test:** `GatewayStatementTest.aDetachedWriteWaitsForTheCancelOfAGatewayThatIsCutOff`, an expected failure.
