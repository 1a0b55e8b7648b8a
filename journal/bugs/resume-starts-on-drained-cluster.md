# A resume started on a drained cluster

- **Found by:** An independent tester of resumed queries.
- **Symptom:** A detached resume was acknowledged on a `DRAINED` cluster, and was lost when the operator emptied it.
- **Cause:** The gateway sends a resume to the cluster of its checkpoint regardless of drains.
- **Fix:** The leader refuses a resume once the drain is in its log, which precedes `DRAINED`. The checkpoint stays.
- **Failed attempts:** None.
- **Cost:** A checkpoint cannot be resumed during a drain.
- **Test:** `ResumeQueryTest.drainingClusterRefusesAResumeAndKeepsTheCheckpoint`.
