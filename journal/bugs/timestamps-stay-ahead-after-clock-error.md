# Timestamps stayed ahead after a leader's clock error

- **Found by:** A reader of the code.
- **Symptom:** After a leader's clock was an hour ahead, every timestamp stayed ahead, for 20 times the error.
- **Cause:** `ClusterClock` followed every step forward, never runs backward, and catches up at 95% of real time.
- **Fix:** It does not follow a clock that is over 10 s ahead of both other coordinators' clocks. The listing of ended queries now uses the
  same clock as their timestamps. An error that two coordinators share, or that of a single coordinator, is still followed.
- **Failed attempts:** A step backward was rejected in design, since timestamps must not run backward.
- **Why the rest stays open:** While it lasts, an error of the only clock is identical to a real step, which must be followed. After the correction, a timestamp within a minute of the
  true time would be an hour before those already given. So recovering and never running backward exclude each other. Requiring all three clocks to agree would cover an error of two,
  but would let a single clock that is behind hold back every timestamp.
- **Cost:** One request a second to each other coordinator.
- **Test:** `QueryReportTest.timestampsRecoverAfterALeaderClockIsCorrected` and `stepOfAllClocksChangesTheTimestampsButNoTimeLimit`.
  `timestampsRecoverAfterTwoClocksAreCorrected` and `timestampsRecoverAfterTheOnlyClockIsCorrected` are expected failures.
