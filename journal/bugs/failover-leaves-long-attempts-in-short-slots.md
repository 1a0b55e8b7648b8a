# A failover left long attempts in the short slots

- **Found by:** An independent tester of the scheduler.
- **Symptom:** After a kill of the leader, a count of 25 rows got no response in 60 s beside 16 slow queries.
- **Cause:** A worker that has no long slot for a demoted attempt relies on the leader to cancel it. A new leader adopted every attempt as a long one,
  so it canceled none, and queued short attempts behind them.
- **Fix:** `Register` names the attempts in short and in medium slots, and the leader adopts them into those classes. It also demotes one whose stage
  was demoted before its worker registered.
- **Failed attempts:** None.
- **Cost:** The format `worker-control` has version 6. Such attempts are canceled and start again, as they do without a failover.
- **Test:** `ShortSlotsTest.aShortQueryDoesNotWaitForAdoptedLongAttempts`.
