# Tests of the queue held a user's slot for only 5 s

- **Found by:** A developer who repeated the gateway's tests with random delays of up to 250 ms in the store and the scripted coordinators, ten tests at a time.
- **Symptom:** `GatewayQueueTest.endsQueuedQueryByCancelKillOrApi` got no `updateType` for its kill in one of 33 runs.
- **Cause:** Five tests filled the user's limit with a statement that they never polled. That stops counting after 5 s, and the waiting statements then leave the queue. The failed run
  logged no times, but a pause of 7 s gives the same failure.
- **Fix:** The tests poll that statement once, as the others do. Their assertions are unchanged.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** The same ones. The first passes with that pause.
