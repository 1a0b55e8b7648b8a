# A commit waits for a gateway, and a cancel for a dead one

- **Found by:** A review of the [commit lease](k1-write-commits-after-cancel.md).
- **Symptom:** A write, also a detached one, does not commit while no gateway reaches its leader; in 0.2.0 it did. For an hour after a gateway's death, a cancel that reaches no leader is saved and delivered, but gets status 503.
- **Cause:** Three promises meet. A cancel is acknowledged without a leader. An acknowledged cancel stops a write that has no permit. Writes go on while the store is down.
- **Fix:** None is possible for the wait. Take two runs in which the leader hears from no gateway: in one all gateways are dead, and in the other one is cut off and has acknowledged a cancel. The leader's inputs are equal, and it must not commit in the second, so it cannot in the first. A detached write can be canceled through its URL or an attachment, so it is no exception.

  Nor is one possible for the 503. A gateway that seems dead may be cut off from the store and its peers, and still renew the leader's lease. While it has that right, an acknowledgement could be false. The hour is therefore also the time for which writes outlast an outage of the store.
- **Failed attempts:** Two designs were rejected without being built. Acknowledging only what a leader has logged removes the wait, but Java clients ignore the status, so canceled writes would commit after ordinary failovers. Letting the other gateways revoke a silent one's right in each cluster's log shortens the hour, but not to zero, and stops all commits if that gateway is then the only one left.
- **Cost:** As in the symptom.
- **Test:** `CommitGateTest.aDetachedWriteCommitsWithoutAGateway` and `StoreFailureTest.aCancellationWithoutALeaderIsAcknowledgedAfterAGatewayHasDied` are expected failures.
- **Closed later:** With [one owner](../one-owner.md), only a log acknowledges a cancel, so no commit needs a gateway.
