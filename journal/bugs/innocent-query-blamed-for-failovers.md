# Regular failovers were attributed to a queued query

- **Found by:** An independent tester of the memory limits.
- **Symptom:** After eight short terms and eight of about 35 s, all ended by external pauses, a queued query failed with `QUERY_CAUSED_FAILOVERS`.
- **Cause:** A queued query makes no progress, so it became a suspect. Each trial started at the same time in its term, so a regular fault could hit all eight.
- **Fix:** A query is no suspect before its admission. Every second control period outlasts the previous leader's first trial.
- **Failed attempts:** None.
- **Cost:** After a failed trial, suspects could wait for up to 7 minutes, until [the trials were changed](suspect-suspended-for-minutes.md).
- **Test:** `SuspectTrialsTest`.
