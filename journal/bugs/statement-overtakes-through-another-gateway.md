# A statement overtook one that waited in another gateway

- **Found by:** A review of the gateway's queue.
- **Symptom:** With a user limit of 1 and two gateways, a statement ran before the same user's earlier one, or at the same time.
- **Cause:** A gateway learned of the others' waiting statements only in its next dispatch pass, up to 250 ms later. It never learned of one that was queued and dispatched between two passes, until its cluster listed it.
- **Fix:** A new statement waits for a read of the queue that began after its arrival. That read, and each pass, also counts the statements that left the queue in the last 5 s. Concurrent statements share one read.
- **Failed attempts:** None. Reading only the user's rows was rejected: the replica of a SQLite store has no index for it, and other users would still overtake.
- **Cost:** Two reads of the store for each statement. When the store stalls, the first statements wait 3 s, and later ones 100 ms.
- **Open:** A gateway that cannot read the store does not know what the others have queued since. It cannot tell that from an empty queue, so it would have to refuse every statement during an outage, and those that need not wait are promised to go on. The same holds for a [burst](burst-exceeds-user-limit.md) during an outage.
- **Test:** `GatewayQueueTest.aStatementWaitsBehindOneThatAnotherGatewayHasJustQueued` and `…AndDispatched`. `StoreFailureTest.aLimitedUserDoesNotOvertakeAWaitingQueryThatTheirGatewayCannotRead` is an expected failure.
