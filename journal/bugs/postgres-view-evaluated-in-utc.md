# PostgreSQL's views are evaluated in UTC

- **Found by:** An independent tester of the PostgreSQL connector.
- **Symptom:** A view with `ordered_at::date` gave other daily totals than in `psql`, in a database whose zone is America/New_York.
- **Cause:** The connector set UTC, and the driver overrides the role's zone and date order when it connects.
- **Fix:** `PostgresRoleDefaults` restores them from `pg_db_role_setting`. The server's zone comes from its files if the role may read them, and
  otherwise from `log_timezone`, which `initdb` sets to the same value.
- **Failed attempts:** The driver always sends a zone, which also becomes the value of `RESET`, and outranks `options=-c`. Removing it from the
  start-up message would need a wrapper around the driver's TLS socket; not built.
- **Still open:** A role without that privilege gets `log_timezone` from a server that sets only `timezone` in its files.
- **Cost:** Four or five more round trips for each query; not timed. The text of an unsupported type, such as `tstzrange`, is now in that zone.
- **Test:** `PostgresCatalogIT.evaluatesAViewWithTheZoneAndDateOrderOfTheRole` and `evaluatesAViewInTheZoneOfTheServer`.
  `anUnprivilegedRoleGetsAServerZoneThatIsNotThatOfTheLog` is expected to fail.
