# A late first poll exceeded the limits of live queries

- **Found by:** An independent tester of the gateway.
- **Symptom:** A user with a limit of 2 had 4 running queries, without any fault.
- **Cause:** A registration stops counting after 5 s without a poll, because its response may be lost. Others took its capacity, and its first poll still started it. Also, capacity that became free during a dispatch pass went to a later statement of another user.
- **Fix:** Such a start waits for capacity, ahead of new statements, and the gateway sends its heartbeats meanwhile. A pass skips a routing group once it has found it full.
- **Failed attempts:** None. Counting every registration would let one lost response block a user until `query.client-timeout`.
- **Cost:** The leader has a new endpoint. Without it, as in release 0.2.0, the start does not wait.
- **Test:** `GatewayQueueTest.aLateFirstPollWaitsForTheUserLimit`. The overtaking has no test.
