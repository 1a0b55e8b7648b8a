# Late values whose forms conflict only between splits were ordered as text

- **Found by:** A developer, as the last limit of the [check of late values](late-text-values-are-misordered.md).
- **Symptom:** In a CSV or JSON column without a value in the bytes that inference reads, `max` gave `02:30:00Z` from one split instead of
  `02:30:00.5Z` from another. A marker such as `n/a` in one split beside timestamps in another passed too.
- **Cause:** Each split compared its values only with the inspected rows and with each other.
- **Fix:** `OrderVerifier` reports what its split has accepted as a `TextNotation`. The leader logs each new one before the task's commit, so it
  survives retries, failovers and a resume. When all tasks of a step are saved, `TextNotations` fails the query with `TYPE_MISMATCH` if two conflict and no
  split has read ordinary text in that column.
- **Rejected:** The column's first value as a shared reference needs a serial read of the whole table for each copy of a column that is always empty.
  One accepted format refuses uniform timestamps of any other precision. Failing at the first conflict refuses a column of notes whose text is in a later task.
- **Limits:** The error names the table and the column, but no line. Ordinary text counts only in the rows that the query reads. A row that a
  join hides counts too, as in inference, but the user's conditions do not reach such a scan and so cannot probe it.
- **Cost:** A few log records for each such column that a statement orders or copies, and none for other statements. Its time was not measured. The formats
  `log` 6 and `worker-control` 6 have a new component.
- **Test:** `LateTextOrderTest`, `UnreadableHiddenValueTest.conflictBetweenSplitsDoesNotShowWhetherTheHiddenRowMatches`,
  `ClusterStateTest.conflictingTextNotationsFailTheStepAfterASnapshotUnlessTextFollows` and
  `ResumeQueryTest.resumedQueryComparesItsTextNotationsWithThoseOfTheSavedTasks`.
