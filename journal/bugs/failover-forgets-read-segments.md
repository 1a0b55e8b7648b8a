# A failover during a download kept a drain waiting

- **Found by:** An independent tester of the clients.
- **Symptom:** A client read and acknowledged every spooled segment, but its cluster stayed `DRAINING` until the result expired.
- **Cause:** Acknowledgements were only in the leader's memory. The gateway also dropped one that arrived while there was no leader.
- **Fix:** `PageAcknowledged` logs each one, and the last closes the reader. The gateway repeats an acknowledgement for up to 60 s.
- **Failed attempts:** None. Closing a reader two minutes after the last list of segments was rejected, since a program may download them later.
- **Cost:** One small log record for each segment, and one bit for each page and reader in the state. The time was not measured. An acknowledgement is
  still lost with its gateway, and the result then counts as unread until it expires.
- **Test:** `ResultRetentionTest.aResultIsReceivedIfItsPagesAreAcknowledgedToTwoLeaders`.
