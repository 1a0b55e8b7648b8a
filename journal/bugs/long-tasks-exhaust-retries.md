# Tasks that need most of a worker's lifetime exhaust their retries

- **Found by:** the simulations in [machine-churn.md](../machine-churn.md).
- **Symptom:** While the oldest of three workers is killed every 10 s, queries with tasks of 22 s end with `TASK_RETRIES_EXHAUSTED`.
- **Cause:** Only an attempt that starts in a worker's first 7 s can finish. `RetryPlacement` accepts any worker with under half of the lost
  one's uptime, and does not consider the task's duration.
- **State:** Open. Termination notices or a lower `max_task_input_size` avoid it.
- **Test:** `MachineChurnTest.tasksThatNeedMostOfAWorkersLifetimeSurviveKills` is an expected failure.
