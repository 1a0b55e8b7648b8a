# A throttled Delta log fails planning

- **Found by:** An independent tester of the Delta Lake connector.
- **Symptom:** With every fifth request throttled, the replay of 99 commits ended with `EXCEEDED_TIME_LIMIT`.
- **Cause:** The commits are read in turn, and each request slept for the prefix's backoff. Only the part of a call beyond a second paused the
  timeout.
- **Fix:** [Every backoff pauses it](throttled-prefix-fails-planning.md).
- **Failed attempts:** None.
- **Cost:** The query still waits for those requests in turn.
- **Test:** `BackoffTimingTest.aThrottledPrefixPausesTheTimeout`.
