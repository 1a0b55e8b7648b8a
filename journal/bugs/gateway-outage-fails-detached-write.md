# An outage of the gateways failed a finished detached write

- **Found by:** An independent tester of the fixes for cancels and detached statements. It was a regression of the commit lease.
- **Symptom:** Without a gateway for longer than `query.commit-timeout`, a detached INSERT failed with `EXCEEDED_TIME_LIMIT` on a healthy cluster.
- **Cause:** The wait for the lease counted toward the catalog's timeout.
- **Fix:** The wait postpones that timeout. It has a limit of its own, 12 hours, because `remove_orphan_files` keeps the metadata files of the waiting attempt for only a day.
- **Cost:** A commit can wait for 12 hours.
- **Test:** `CommitGateTest.theCommitTimeoutExcludesTheWaitForTheLease`.
