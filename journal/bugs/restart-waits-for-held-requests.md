# A gateway's restart delayed new requests by its longest held one (partly open)

- **Found by:** A second reader of a tester's recorded histories.
- **Symptom:** On a loaded machine, 17 requests took 28 to 35 s while their gateway restarted. A gateway is to answer within 28 s, since the stock clients and HAProxy wait for 30.
- **Cause:** A stopping gateway accepts no connection, and let its open requests run to their own deadlines: 24 s for a cancel without a leader, and up to 27 s for a submission. New connections
  wait in the supervisor's socket for that time and for the successor's start, and can then be held themselves.
- **Fix:** Each hold for a leader or the store ends 5 s after the stop begins, as it would at its own deadline: a poll with its wait reply, a submission through the queue, and a cancel with status 503. The
  cancel is in the data directory and the store, and the next gateway delivers it. With paused coordinators and two held cancels, a new request waited 11 s instead of 33 s, and both writes were canceled.
- **Failed attempts:** None. Ending the holds at once was rejected: during an ordinary failover, a detached write could then commit before the successor delivers its cancel. A lower `gateway.drain-timeout` would
  cut the responses.
- **Why the rest stays open:** The stop still waits for a call that a leader or the store has taken and does not answer, and a submission can make several. The successor also cannot tell how long a
  request has waited in the socket, so it holds a cancel for the whole 24 s.
- **Cost:** If a leader or the store returns over 5 s after the stop begins, the outcome of a held request is that of a longer outage. A cancel is unconfirmed, and a detached write can commit before a gateway
  delivers it. A submission without the store gets status 503. A segment's acknowledgement is dropped, so its result stays unread until it expires. A request that waits for a leader wakes four times a second.
- **Test:** `GatewayStopTest.aHeldCancelDoesNotDelayTheStopAndIsDeliveredAfterTheRestart` failed without the fix. `anUnansweredCallDoesNotDelayTheStop` is an expected failure. They replace a test that
  compared a stop of 9.3 s with a bound of 8 s. Both check whether the request is answered before `gateway.drain-timeout`, with margins of 16 and 19 s.
