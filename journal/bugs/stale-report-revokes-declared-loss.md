# Another gateway could revoke `declare-lost`

- **Found by:** A developer who repeated the gateway's tests with random delays of up to 250 ms in the store and the scripted coordinators.
- **Symptom:** `LostClusterTest.twoGatewaysStartOneQueryForEachRead` timed out in one of three runs. The declaration had status 200, and no read moved. It would have after `gateway.failover-timeout`.
- **Cause:** A gateway deleted the row of the declaration if it had a report of the leader. It keeps the last report until its next probe fails, which takes 250 ms for a stopped leader and 5 s for a silent one.
- **Fix:** Only a probe that is sent after the gateway has read the declaration revokes it. The deletion of an undeclared row no longer removes one that was declared since the read.
- **Failed attempts:** None.
- **Cost:** If only some gateways reach the leader, a declaration through another one lasts up to about 500 ms longer.
- **Test:** `LostClusterTest.aReportFromBeforeADeclaredLossDoesNotRevokeIt`.
