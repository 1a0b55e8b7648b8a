# A jump of the clock removed a table's idempotency keys

- **Found by:** An independent tester of clocks.
- **Symptom:** After the clock jumped 9 days ahead, one keyed commit removed all keys, and a retry of a write from seconds before committed again.
- **Cause:** A key's age was the difference of two readings of the wall clock.
- **Fix:** The age is the sum of the intervals between the table's keyed commits, each of which counts as at most one day.
- **Failed attempts:** None.
- **Cost:** A table with rare keyed writes keeps its last nine keys for any time, so a key that is used again after 8 days can still be known.
- **Test:** `ClientCommitsTest.aJumpOfTheClockExpiresNoKey`.
