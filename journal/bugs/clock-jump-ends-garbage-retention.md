# A wrong clock ended the retention of garbage

- **Found by:** An independent tester of clock faults.
- **Symptom:** A clock that was 8 days behind during a drop, or 8 days ahead for a minute after it, let the collector delete the files
  within a minute.
- **Cause:** Records and passes used the raw wall clock.
- **Fix:** `RetentionClock` ignores a jump ahead against the monotonic clock for one retention; standbys observe the clock too. A retention
  must also have ended by the storage's clock, which the modification times of the record and of the pass's marker give.
- **Failed attempts:** None was built. The log's time follows a jump ahead, and ends with the cluster. If the storage shares the wrong clock
  and all coordinators restart across the jump, nothing tells it from downtime.
- **Cost:** A real jump, or the suspension of a machine, delays garbage by up to one retention.
- **Test:** `GarbageOutcomeTest.aJumpOfTheClockEndsNoRetention` and `aClusterWithAWrongClockEndsNoRetention`.
