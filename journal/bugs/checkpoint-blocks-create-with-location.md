# A checkpoint blocked its own `CREATE TABLE` with a location

- **Found by:** An independent tester of resumed queries.
- **Symptom:** The resume failed because the location was not empty. The resume of a keyed `CREATE TABLE AS` whose repetition had committed got
  `TABLE_ALREADY_EXISTS`.
- **Cause:** A resume checks access by planning the statement again, as a new change and without its `idempotency_key`.
- **Fix:** That plan has the key of the original change, whose directory does not count, and the `idempotency_key`, whose earlier result the call
  returns. The error of a new statement names `resume_query` and `kill_query`. The check also compares the UUIDs of the Iceberg tables that the user
  can only read, since a renamed table can have other rules.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `RepeatedPlanningTest` and `ResumeQueryIT.resumeReturnsTheResultOfARepetitionUnderItsKey`.
