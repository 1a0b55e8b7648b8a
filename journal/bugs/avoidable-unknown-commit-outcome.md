# COMMIT_OUTCOME_UNKNOWN where the outcome could be found

- **Found by:** the project's own review, which had recorded it as a limit.
- **Symptom:** A commit to a REST table that was renamed just afterwards ended as unknown. Each new leader restarted the commit timeout.
- **Cause:** The key was sought only under the old name, and the log did not have the time of the preparation.
- **Fix:** The table is sought by UUID, or a created one by location. The timeout counts from the preparation, and a new leader looks for at
  least a minute.
- **Cost:** `Change` has a new component (log format 4).
- **Test:** `IcebergCommitTest.keepsTheFilesOfACommitWhoseTableWasRenamedBeforeTheOutcomeWasLogged` and
  `neverCreatesATableAgainThatWasDroppedOrRenamedBeforeTheOutcomeWasLogged`, which expected the unknown outcome and now expect the row
  count; `TableCommitTest.newLeaderDoesNotRestartTheCommitTimeout`.
