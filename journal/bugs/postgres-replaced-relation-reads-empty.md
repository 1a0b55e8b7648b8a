# A PostgreSQL relation that is replaced during a query has no rows

- **Found by:** An independent tester of the PostgreSQL connector.
- **Symptom:** A materialized view that was dropped and created again, or swapped, returned 0 rows. So did a table that a function read after a
  `TRUNCATE`.
- **Cause:** PostgreSQL resolves names and files in its current catalog, but reads rows with the snapshot. The check compared only the files of
  relations that the snapshot had, and only when a cursor opened.
- **Fix:** `PostgresCatalogChanges` compares every relation that the transaction has locked with the snapshot's catalog, when a cursor opens and when
  it ends. A difference fails the attempt, and the retry has a new snapshot.
- **Second fix:** Beside a job that recreated a materialized view every 200 ms, 2 of 9 queries on a loaded machine used up their five attempts, since a scan
  that waits for the job's lock always has an older snapshot. A change that is found before the first row now starts a new transaction in the same
  attempt (`aScanThatWaitsForAReplacementNeedsNoFurtherAttempt`).
- **Failed attempts:** None was run. Treating any update of `pg_class` or `pg_namespace` as a change was rejected, since each `GRANT` would restart a
  long scan.
- **Cost:** One more catalog query for each scanned relation; not timed. A column-level `GRANT` or `ALTER` during a scan causes a retry.
- **Test:** `PostgresCatalogIT.aChangeOfTheCatalogAfterTheSnapshotFailsOnlyThatAttempt`; `maintenanceAndAbortedChangesAfterTheSnapshotCauseNoRetry`
  guards against needless retries.
