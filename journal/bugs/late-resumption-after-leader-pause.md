# A query resumed 12.6 s after a leader's pause (not reproduced)

- **Found by:** the promise check.
- **Symptom:** One long run exceeded the target of 5 s. In 41 pauses of 1.5 to 13 s with four clients and no other fault, before the changes
  below, the slowest query ended 4.0 s after the pause.
- **Cause:** Unknown. The code had two defects that can add such a delay, but neither was observed to. A request that chose the paused leader
  just before the gateway accepted its successor was not canceled, and waited for up to the 8 s of `gateway.hold-time`. A former leader that
  learned of a higher term while it sent a snapshot [could not vote for 5 s](previous-term-index-not-found.md).
- **Fix:** Both are removed. `LeaderClient.sendOnce` checks the leader again after it has recorded its call.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** None. The promise check measures the time.
