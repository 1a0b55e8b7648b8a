# The zone in PostgreSQL's files wins over its command line

- **Found by:** An independent tester of the fixes for PostgreSQL.
- **Symptom:** A server with `-c timezone=UTC` had its views evaluated in the zone of `postgresql.conf`. 0.4.0 was right.
- **Cause:** [The fix for UTC](postgres-view-evaluated-in-utc.md) preferred the files.
- **Fix:** The driver no longer sends a zone, so the server applies its own precedence.
- **Failed attempts:** Ignoring the files if `log_timezone` comes from the command line missed a command line with only `timezone`.
- **Cost:** None.
- **Test:** `PostgresCatalogIT.theCommandLineOfTheServerOutranksItsFiles`.
