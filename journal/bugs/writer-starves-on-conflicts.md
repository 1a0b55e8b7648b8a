# A writer could lose every conflict

- **Found by:** The promise check, in which one client got 40 conflicts in a row.
- **Symptom:** A MERGE that takes longer than the interval between other commits to its rows always failed with TRANSACTION_CONFLICT.
- **Cause:** Nothing ordered the repetitions.
- **Fix:** After three conflicts in a row of one user's statement text, its next run has priority: the leader delays the other commits to the
  table until that run ends. The statement with more conflicts goes first. Other clusters and engines do not wait, and a statement that takes
  longer than the limit below gets no priority, so those cases can still starve.
- **Failed attempts:** None. Letting the oldest running statement commit first was rejected, since the loser's repetition is the youngest.
- **Cost:** Those commits wait up to twice the last run's time and 5 s, and at most a quarter of `query.commit-timeout`.
- **Commits in progress:** One that had begun before the priority still won, so a repetition over 5 s after its conflict could lose each time. The leader
  now also refuses such a commit its first permit, and repeats it after the priority. In a catalog without a ledger, that repetition adds the unused schema of
  a [fence](rest-delayed-table-commit.md).
- **Why the rest stays open:** A commit with a permit may be in flight, so nothing can stop it. Another engine takes no lock that a catalog could refuse it,
  and a serializable statement must fail after its commit. A priority as long as any statement would hold the other commits beyond `query.commit-timeout`, and
  so fail every other writer instead of one.
- **A refuted lead:** Ten refused permits do not fail a write. A refusal counts as a failed call, but its error is retryable. This was read in the code, and not run.
- **Test:** `CommitPriorityTest`, with an expected failure for each of the three open cases.
