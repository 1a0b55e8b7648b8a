# Two separate failed reads started a recomputation

- **Found by:** The developers.
- **Symptom:** Two workers each lost the spool for a moment, a minute apart. An intact object was recomputed, which fails the query if its file has changed.
- **Cause:** `ReadFailures` joined failures up to 2 minutes apart into one outage.
- **Fix:** Progress 10 s after a failure ends the outage, as in `OutageTimer`. A long task fails only at long intervals, so three failures of one task on one object also count, however far apart. Before, a task that took over 2 minutes to reach an unreadable object never got it recomputed, and failed its query.
- **Failed attempts:** None.
- **Cost:** A long task that is an object's only reader runs once more before the recomputation.
- **Test:** `SpoolOutageTest.twoBriefOutagesOnDifferentWorkersStartNoRecomputation` and `inputOnTwoHealthyNodesThatNoWorkerReachesIsRecomputed`.
