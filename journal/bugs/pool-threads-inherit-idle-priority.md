# Shared threads inherited the idle priority of a long attempt

- **Found by:** The list of known bugs, from a reading of the worker.
- **Symptom:** A thread for name lookups ran under `SCHED_IDLE`.
- **Cause:** A thread inherits the policy of the one that starts it, and pools start threads on submission.
- **Fix:** `NormalPriorityExecutor` submits through a thread of normal priority, for name lookups, background storage calls and short attempts. The maintenance of caches, for which nothing waits, is unchanged.
- **Cost:** One more handover for each such call of a long attempt; not timed. A tester saw that the timer threads of the S3 library still inherit the policy, and showed no harm.
- **Test:** `SharedThreadPriorityTest`, and `AttemptThreadsTest` with a new pool, in which no idle thread can hide the bug.
