# Tasks that need most of a worker's lifetime exhaust their retries

- **Found by:** the simulations in [machine-churn.md](../machine-churn.md).
- **Symptom:** While the oldest of three workers is killed every 10 s, queries with tasks of 22 s end with `TASK_RETRIES_EXHAUSTED`.
- **Cause:** Only an attempt that starts in a worker's first 7 s can finish. `RetryPlacement` accepts any worker with under half of the lost
  one's uptime, and does not consider the task's duration.
- **Fix:** After two losses, a task that takes over half of the lost worker's uptime waits for a worker on which it ends in time, with half of the spare
  time as a margin. The duration comes from the lost attempt's progress. The simulated queries that finish went from 0 to 10 of 10.
- **Failed attempts:** An earlier fix left some losses uncharged, which gave a task that kills workers up to 21 attempts.
- **Cost:** If the kills end, such a task waits for up to `query.unavailable-timeout`. At first it waited for the lost worker's whole uptime, which held a simulated task of an hour for 90 minutes
  beside an idle worker; a reader of the code found that. If workers are replaced later than that timeout, the task may use an attempt on one that is too old. A new leader does not know the losses.
  No placement helps against kills at random times, or a task that is longer than every worker's lifetime. Those exhaust five attempts, as P5 says.
- **Test:** `MachineChurnTest.tasksThatNeedMostOfAWorkersLifetimeSurviveKills`, `waitForAYoungWorkerEndsWhenTheKillsDo` and `longTaskDoesNotWaitForHoursIfItsLostWorkersAreNotReplaced`.
