# The cancel of an attached statement was dropped

- **Found by:** An independent tester of the clients and the gateway.
- **Symptom:** Before a leader had answered the attachment, its cancel got 204 and the query went on.
- **Cause:** The gateway answered with a constant.
- **Fix:** It cancels the query by its ID with the owner's check, or in the queue, and saves the cancel if there is no leader.
- **Cost:** A write to the gateway's store for a cancel without a leader.
- **Test:** `GatewayFailoverTest.deliversCancellationOfAnAttachmentToNextLeader`, `GatewayQueueTest.cancelsAWaitingQueryThroughItsAttachment`.
