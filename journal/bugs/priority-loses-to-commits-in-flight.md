# A statement with priority still lost every conflict on a busy table

- **Found by:** An independent tester of the Iceberg connector.
- **Symptom:** Against four clients that inserted in a loop, an UPDATE lost 20 runs of 20.
- **Cause:** The priority does not delay commits in progress. Each conflict released the delayed commits, which then followed the next
  run's snapshot.
- **Fix:** After a conflict, the priority lasts 5 s longer, and the next run continues it without a release. If that run conflicts too, the
  commits are released, since they were not the cause. A statement that starts again later than that can still starve.
- **Failed attempts:** None.
- **Cost:** Other commits can wait for two runs and the 5 s, and still for at most a quarter of `query.commit-timeout`.
- **Test:** `CommitPriorityTest.delayedCommitsAlsoWaitForTheRunAfterAConflictWithPriority`.
