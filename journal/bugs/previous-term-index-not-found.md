# Ratis's appender failed with "Previous TermIndex not found"

- **Found by:** the promise check, and an independent tester of the cluster.
- **Symptom:** With a snapshot every 200 entries, 41 pauses of the leader gave 19 such failures. The followers rejoined.
- **Cause:** Each term starts a segment, so after a purge the log starts at exactly the entry that the former leader needs. Ratis sends a
  snapshot only if that entry is purged, but a request also names the entry before it. It fails on a request with entries, and restarts the
  appender in a state that ignores the follower's term. It sends a heartbeat without the previous entry, and then takes the follower's
  unverified log as matching.
- **Fix:** `Followers` makes Ratis send a snapshot whenever the previous entry is purged. A purge between that check and the next request
  still restarts the appender. Two defects on the snapshot path are fixed too: Ratis retried a failed installation without a delay, and
  handled a reply with a higher term under the server's lock, which blocks votes for 5 s.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `LogFaultTest.followerAtTheStartOfThePurgedLogGetsASnapshot`.
