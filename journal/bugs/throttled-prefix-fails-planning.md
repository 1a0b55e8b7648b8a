# A throttled prefix fails planning on a busy cluster

- **Found by:** An independent tester of object storage.
- **Symptom:** A query ended with `EXCEEDED_TIME_LIMIT` while S3 throttled its table and answered for others.
- **Cause:** The planning timeout paused only if no call of the catalog had ended for a second.
- **Fix:** It also pauses while any pending call has backed off.
- **Failed attempts:** None.
- **Cost:** One throttled call also extends the timeout of other queries that wait for storage, by at most 10 minutes.
- **Test:** `BackoffTimingTest`.
