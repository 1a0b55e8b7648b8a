# Timestamps stay ahead after a leader's clock error (open)

- **Found by:** A reader of the code.
- **Symptom:** After a leader's clock was an hour ahead, every timestamp stays ahead, for 20 times the error.
- **Cause:** `ClusterClock` never runs backward, and catches up at 95% of real time.
- **Fix:** None was attempted. Deadlines, retention and durations all subtract logged times, so a backward step has to shift every stored time, and the gateways' listing of ended queries relies on monotonic time too.
- **Cost:** None.
- **Test:** `QueryReportTest.timestampsRecoverAfterALeaderClockIsCorrected`, an expected failure.
