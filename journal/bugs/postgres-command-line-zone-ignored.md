# The zone in PostgreSQL's files wins over its command line

- **Found by:** An independent tester of the fixes for PostgreSQL.
- **Symptom:** A server with `-c timezone=UTC` had its views evaluated in the zone of `postgresql.conf`. 0.4.0 was right.
- **Cause:** [The fix for UTC](postgres-view-evaluated-in-utc.md) preferred the files.
- **Fix:** They are ignored if `log_timezone` comes from the command line.
- **Failed attempts:** None.
- **Still open:** A command line with only `timezone` is invisible.
- **Cost:** None.
- **Test:** `PostgresCatalogIT.theCommandLineOfTheServerOutranksItsFiles`.
