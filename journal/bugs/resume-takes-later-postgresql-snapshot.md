# A resumed query took a later snapshot of PostgreSQL

- **Found by:** An independent tester of resumed queries.
- **Symptom:** A count over an Iceberg archive and a PostgreSQL table missed 400 rows that had moved between its failure and its resume.
- **Cause:** The snapshot of a database is taken by a task, but any saved task made a checkpoint.
- **Fix:** The log has the number of snapshots that a plan needs, and marks their stages. A query keeps a checkpoint only if all are saved. A resumed
  query fails instead of planning such a stage again after an oversized broadcast.
- **Failed attempts:** None.
- **Cost:** A query that fails before it has read PostgreSQL, or that reads it and has abandoned a step, cannot be resumed. The `log` format has a new
  version.
- **Test:** `ResumeQueryTest.queryIsResumableOnlyOnceItsSnapshotOfADatabaseIsSaved`.
