# A scan error showed whether a hidden row of a files or Hive table matches a user's condition

- **Found by:** An independent tester of the clients and connectors.
- **Symptom:** Below a row filter with a sub-query, a hidden row had an invalid date. Twenty queries that failed or succeeded gave its salary exactly.
- **Cause:** The user's conditions became the scan's filter, and a scan converts the other columns only in the rows that pass it, before the rule's
  join drops them.
- **Fix:** If rows are hidden above such a scan, its filter has only the conditions on partition and path columns, and it gets no runtime filter on
  the others. An inferred Parquet table is exempt if the scan reads only unconverted numbers, dates and text. Still open: the hidden value fails every
  query of its column and partition, as in [PostgreSQL](postgres-error-reveals-hidden-rows.md), which shows that partition. Iceberg and Delta tables
  are not covered, since only a damaged or imported file can have such a value.
- **Failed attempts:** None was run. Deferring the error needs a flag for it from every decoder.
- **Cost:** Such a query prunes no row groups, and a condition no longer avoids an unreadable value. Not timed.
- **Test:** `UnreadableHiddenValueTest`, in which `hiddenValueFailsNoQuery` is expected to fail.
