# A PostgreSQL connection that is lost during planning fails the query

- **Found by:** An independent tester of the PostgreSQL connector.
- **Symptom:** A restart of PostgreSQL, or `pg_terminate_backend`, failed a query at once with `JDBC_ERROR`.
- **Cause:** Only the opening of a connection was repeated.
- **Fix:** A metadata request is repeated on a new connection for `outage-timeout`.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `PostgresCatalogIT.planningRepeatsARequestThatLosesItsConnection`.
