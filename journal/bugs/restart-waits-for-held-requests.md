# A gateway's restart delays new requests by its longest held one (open)

- **Found by:** A second reader of a tester's recorded histories.
- **Symptom:** On a loaded machine, 17 requests took 28 to 35 s while their gateway restarted. A gateway is to answer within 28 s, since the stock clients and HAProxy wait for 30.
- **Cause:** A stopping gateway accepts no connection, and lets its open requests run to their own deadlines: 24 s for a cancel without a leader, and up to 27 s for a submission. New connections
  wait in the supervisor's socket for that time and for the successor's start, and can then be held themselves.
- **Failed attempts:** Every hold ended 5 s after the stop began, and the successor delivered the cancels. With paused coordinators and two held cancels, a new request waited 11 s instead of 33 s. That was undone,
  because it [let a canceled write commit](stopping-gateway-lets-canceled-write-commit.md). Ending only the other holds would leave the longest delay, so a fix must serve new requests while the old process
  still holds a write's cancel. A lower `gateway.drain-timeout` would cut the responses.
- **Cost:** None, since nothing changed.
- **Test:** `GatewayStopTest.theHeldCancelOfAReadDoesNotDelayTheStop`, an expected failure. It shows the long stop, and not the wait in the socket. It replaces a test that compared a stop of 9.3 s with a bound
  of 8 s. It compares a hold of 24 s with a `gateway.drain-timeout` of 3 s.
