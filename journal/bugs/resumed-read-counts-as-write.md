# A resumed read on a lost cluster got the error of a write

- **Found by:** A reader of a tester's recorded histories.
- **Symptom:** A `resume_query` of a failed `SELECT` got `COMMIT_OUTCOME_UNKNOWN` after all its rows when its cluster was lost. A read gets `CLUSTER_UNAVAILABLE`.
- **Cause:** The gateway [classifies a statement by its text](lost-cluster-hides-write-outcome.md), and every `CALL` counted as a write.
- **Fix:** It follows the IDs in the calls through the history to the first run, and classifies that text. A run that is missing, or belongs to another user, still counts as a write. So does
  every resume while the store is down, as the manual says.
- **Failed attempts:** None. Two other sources were rejected. The statement's effect in the leader's listing would change the formats of the listing and the history, and is unknown before the call is planned.
  Delivered rows prove nothing, since `EXPLAIN ANALYZE INSERT` has rows too.
- **Cost:** One read of the history for each earlier run, only in the poll that fails, and for at most 8 s. Not measured.
- **Test:** `LostClusterOutcomeTest.aResumeGetsTheErrorOfTheStatementThatItContinues` failed before the fix. `aResumeOfAnUnknownStatementCountsAsAWrite` passed before too.
