# Waiting calls of `kill_query` took their user's slots

- **Found by:** An independent tester of the gateway's queue. It was a regression of [the limit across routes](limit-ignores-other-routes.md), and was never released.
- **Symptom:** With two gateways, a user whose kills waited for a cluster without a leader could run nothing in the other cluster.
- **Cause:** A gateway claimed such a call in every pass, before it found no leader. The other gateways now counted claims toward the user's limit, and only those of statements with a limit were released.
- **Fix:** A statement is not claimed while its cluster has no leader, and every failed dispatch releases its claim. A kill's claim counts only during its registration, as the kill itself does while it runs.
- **Failed attempts:** None.
- **Cost:** None. It saves a write for each such statement in each pass.
- **Test:** `LimitAcrossRoutesTest.aCallThatWaitsForALeaderIsNotClaimed`, which failed before the fix, and `aFailedRegistrationKeepsNoClaim`.
