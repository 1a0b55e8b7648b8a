# A lost REST response made a change fail or apply twice

- **Found by:** an independent tester of table writes.
- **Symptom:** After a lost response and a rename, `DROP COLUMN` failed although it had taken effect, and `CREATE VIEW` ran twice. After 100
  more commits a rollback ran twice.
- **Cause:** For a change without a snapshot, a key that was not found counted as proof of no effect.
- **Fix:** Once a request may have been sent, a table is sought by UUID and a view by its key. A missing key is proof only if the table
  still lists the commits since planning, or the view's metadata file is that of planning. Otherwise the outcome is unknown. What remains is
  in [rest-views-and-schemas](rest-views-and-schemas.md).
- **Cost:** Such statements now wait for `query.commit-timeout` and end with `COMMIT_OUTCOME_UNKNOWN`. `TableIdentity` and the changes of
  views have new components (plan format 4).
- **Test:** `RestOutcomeTest.findsAnAlterationAndAViewAfterALostResponseAndARename`, `doesNotRepeatARollbackWhoseKeyMayHaveBeenRemoved`,
  `doesNotRepeatAReplacementOfAViewOrARenameAfterAnotherOne`.
