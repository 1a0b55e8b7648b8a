# Under a limit, a user's last queries saved no task for minutes

- **Found by:** the promise check.
- **Symptom:** With one attempt for 500 queries, the last ones were `RUNNING` without an attempt for minutes.
- **Cause:** One user's short queries take slots in the order of arrival, so the last waited for the end of all others.
- **Fix:** A query that has had no attempt for 30 s precedes the user's other queries for one attempt.
- **Failed attempts:** Rejected without a run: round-robin at all times, which makes every query of a burst end as late as the last.
- **Cost:** A backlog of over 30 s is served partly round-robin, so its first queries end later.
- **Test:** `SharingTest.everyRunningQueryOfALimitedUserSavesATaskWithinAMinute`.
