# February 29 BC is unreadable at an offset below an hour

- **Found by:** An independent tester of the fixes for PostgreSQL.
- **Symptom:** In Europe/Berlin, the value failed to parse. 0.4.0 was right.
- **Cause:** The parser took `+00` of `+00:53:28` for its text of a zero offset.
- **Fix:** That text is `Z`.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `PostgresCatalogIT.readsALeapDayBeforeYearOneAtAnOffsetBelowAnHour`.
