# Five failing workers exhausted a task's retries, although most workers were healthy

- **Found by:** An independent tester.
- **Symptom:** With full disks on 5 of 15 workers, a query that spills failed with `TASK_RETRIES_EXHAUSTED`.
- **Cause:** A worker that fails quickly is idle, so it has the only free slots of a busy cluster. A retry avoided only the workers on which its own task had failed, and the quarantine counts a failure only after the task has succeeded elsewhere.
- **Fix:** After three failed attempts, `TaskDispatcher` makes a task wait for a worker that has not reported its last error for any task, since `scheduler.quarantine-time` before its first error. No worker is excluded if most of them have reported that error.
- **Failed attempts:** Rejected without a run: an immediate quarantine, which a bad query could trigger; and an exclusion without the limit of one half, which would confine all retries to a few workers after a short outage of the storage.
- **Cost:** Such a task can wait for a busy worker while an excluded one is idle, also if it fails everywhere. A new leader does not know the earlier reports.
- **On an idle cluster:** An independent tester showed that the only task could use its five attempts on five full disks, since no other task had reported the error there. Heartbeats now carry the free disk space, and the last two attempts need half of the workers' median. That costs one `statvfs` a second on each worker. `RetryTest.onlyTaskOfAnIdleClusterFindsAWorkerWithFreeDiskSpace` tests it.
- **Test:** `RetryTest.queryFinishesWhileOnlyWorkersWithFullDisksHaveFreeSlots`, and its variants for a missing mount and for storage errors.
