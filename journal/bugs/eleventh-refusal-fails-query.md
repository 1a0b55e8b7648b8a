# The eleventh short wait for spool space failed a query at once

- **Found by:** an independent tester of the leads.
- **Symptom:** `SPOOL_CAPACITY_EXCEEDED` 0.7 s into the eleventh shortage that one long task met, with most of the spool free.
- **Cause:** `OutageTimer` restarted only ten times, to bound retries, although the attempt was never retried. One timer also served both
  refused writes and unreadable inputs.
- **Fix:** Each cause has its own timer. A refusal after the attempt's object has grown does not count toward the ten restarts.
- **Failed attempts:** Rejected without a run: no bound at all. A task that fills the spool, loses both prefixes and starts again would run
  forever.
- **Cost:** None.
- **Test:** `OutageTimerTest`.
