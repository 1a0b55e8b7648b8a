# PostgreSQL's views are evaluated in UTC

- **Found by:** An independent tester of the PostgreSQL connector.
- **Symptom:** A view with `ordered_at::date` gave other daily totals than in `psql`, in a database whose zone is America/New_York.
- **Cause:** The connector set UTC, and the driver overrides the role's zone and date order when it connects.
- **Fix:** `StartupMessageFilter` removes the zone from the driver's start-up message, on plain and TLS sockets, so the server chooses it as for `psql`.
  `PostgresRoleDefaults` restores the date order from `pg_db_role_setting`. A connection that bypasses the filter (`socketFactory`, GSS encryption) takes
  the role's zone, or fails with the remedy. GSS was not run.
- **Failed attempts:** The driver's zone also becomes the value of `RESET`, and outranks `options=-c`. The first fix read the zone from
  `pg_db_role_setting`, the server's files or `log_timezone`. That was wrong for an unprivileged role on a server that sets only `timezone`, and for a zone
  on the command line.
- **Cost:** Fewer round trips than the first fix; not timed. The text of an unsupported type, such as `tstzrange`, is in that zone.
- **Test:** `PostgresCatalogIT.evaluatesAViewWithTheZoneAndDateOrderOfTheRole`, `anUnprivilegedRoleGetsAServerZoneThatIsNotThatOfTheLog`,
  `getsTheZoneOfTheCommandLineThroughTls` and `aConnectionThatSendsTheZoneOfTheJvmNeedsOneForTheRole`.
