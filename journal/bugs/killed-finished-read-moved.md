# A finished read ran again after `kill_query` had released its result

- **Found by:** An independent tester of the gateway.
- **Symptom:** Its cluster was lost 4 s after the kill, and the statement ran in the other cluster.
- **Cause:** The query stayed `FINISHED`, so only a clean-up every 15 s removed its saved statement.
- **Fix:** A statement is removed as soon as its query leaves the listed live and unread ones.
- **Failed attempts:** None.
- **Cost:** One more deleted key for a listed query of another gateway.
- **Test:** `LostClusterTest.aFinishedReadWhoseResultIsReleasedDoesNotRunAgain`.
