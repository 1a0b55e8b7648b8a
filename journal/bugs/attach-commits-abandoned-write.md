# Attaching to an abandoned write committed it

- **Found by:** A review of the manual's limits.
- **Symptom:** A user whose client had died attached to its `INSERT` to see the outcome, which made it commit. If they had already submitted it again, the rows were loaded twice.
- **Cause:** Every poll called `QueryService.start`, which permits the commit and restarts the client timeout.
- **Fix:** The polls and heartbeats of an attached reader only read the status of a live write that is not detached. Until the statement is planned they restart the timeout, since it may be a read, but never permit a commit.
- **Failed attempts:** Withholding only the permit was rejected: the attached client would have kept the write alive, and waited forever.
- **Cost:** Such a reader learns of the end up to a second later. A write whose client has left can no longer be completed by attaching; it must be detached from the start.
- **Test:** `GatewayConsistencyTest.anAttachedClientNeitherCommitsNorKeepsAWriteThatNeedsItsSubmitter`, and with real processes `UnattendedQueryIT.attachToAWriteWhoseClientHasLeftReportsItsAbandonment`.
