# A writer could lose every conflict

- **Found by:** The promise check, in which one client got 40 conflicts in a row.
- **Symptom:** A MERGE that takes longer than the interval between other commits to its rows always failed with TRANSACTION_CONFLICT.
- **Cause:** Nothing ordered the repetitions.
- **Fix:** After three conflicts in a row of one user's statement text, its next run has priority: the leader delays the other commits to the
  table until that run ends. The statement with more conflicts goes first. Other clusters and engines do not wait, and a statement that takes
  longer than the limit below gets no priority, so those cases can still starve.
- **Failed attempts:** None. Letting the oldest running statement commit first was rejected, since the loser's repetition is the youngest.
- **Cost:** Those commits wait up to twice the last run's time and 5 s, and at most a quarter of `query.commit-timeout`.
- **Open:** Besides those cases, a commit that is in progress when the priority begins still wins. The priority then lasts for 5 s after the
  conflict, so a later repetition can meet such a commit again.
- **Test:** `CommitPriorityTest`, with an expected failure for each of the three open cases.
