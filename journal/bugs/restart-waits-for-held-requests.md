# A gateway's restart delays new requests by its longest held one (open)

- **Found by:** A second reader of a tester's recorded histories.
- **Symptom:** On a loaded machine, 17 requests took 28 to 35 s while their gateway restarted. A gateway is to answer within 28 s, since the stock clients and HAProxy wait for 30.
- **Cause:** A stopping gateway accepts no connection, and lets its open requests run to their own deadlines: 24 s for a cancel without a leader, and up to 27 s for a submission. New connections
  wait in the supervisor's socket for that time and for the successor's start, and can then be held themselves.
- **Failed attempts:** No attempt was made. The fix to try is to end every hold when the stop begins: a poll with its wait reply, a cancel with status 503, and a submission through the queue.
  A lower `gateway.drain-timeout` would instead cut those responses.
- **Cost:** None, since nothing changed.
- **Test:** `KnownRestartIssuesTest.aHeldCancelDoesNotDelayTheGatewaysStop`, an expected failure. It shows the long stop, and not the wait in the socket.
