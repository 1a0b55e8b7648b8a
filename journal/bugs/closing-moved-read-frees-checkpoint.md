# Closing a failed statement freed its checkpoint

- **Found by:** An independent tester of the gateway's queue. It was a regression of [the REST API's cancel of a failed query](cancel-misses-waiting-resume.md), and was never released.
- **Symptom:** A read moved to another cluster and failed there. Its client closed it, and `resume_query` then answered "it was killed".
- **Cause:** The gateway turns a `DELETE` of the client protocol into the leader's cancel by ID where it has no page URL of that query. That endpoint had begun to free checkpoints. Besides a moved
  read, this affected the URLs of the queue and of `attach_query`.
- **Fix:** Those requests have the parameter `keepCheckpoint`. An earlier leader ignores it, and keeps the checkpoint anyway.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `LostClusterTest.onlyTheRestApiFreesTheCheckpointOfAMovedRead`, which failed before the fix.
