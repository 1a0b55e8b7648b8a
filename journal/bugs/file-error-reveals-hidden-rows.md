# A scan error showed whether a hidden row of a file matches a user's condition

- **Found by:** An independent tester of the clients and connectors.
- **Symptom:** Below a row filter with a sub-query, a hidden row had an invalid date. Twenty queries that failed or succeeded gave its salary exactly.
- **Cause:** The user's conditions became the scan's filter, and a scan converts the other columns only in the rows that pass it, before the rule's
  join drops them.
- **First fix:** If rows are hidden above such a scan, its filter has only the conditions on partition and path columns, and it gets no runtime filter on
  the others. The hidden value then failed every query of its column. The fix also left out Delta tables, imported Iceberg files and Parquet dates
  of an unknown calendar, although Spark's legacy mode writes valid files with a refused `0001-01-01`.
- **Second fix:** The scan flags such a value, and `ScanErrorDeferral` raises the error above the rule, as for
  [PostgreSQL](postgres-error-reveals-hidden-rows.md). `StoredTable` and `FilteringScan` do this for all four connectors. No decoder needs a flag:
  `FlaggingColumnReader` substitutes a placeholder, and after the first one reads the column again with another, so the rows that differ are the
  unreadable ones at any depth. The first fix remains for a column that the rule itself reads, and now also keeps the conditions from pruning Delta
  files and Iceberg manifests.
- **Same mistake:** A Parquet dictionary with a legacy timestamp, and an ORC batch with one timestamp with nanoseconds, failed for rows that the
  scan's own filter had dropped. So did an invalid value in a Hive JSON table. All now fail only for the selected values.
- **What no fix can remove:** A value that the rule reads decides whether its row is hidden, so it must fail the query. Whether a damaged page is
  read depends on every kind of pruning.
- **Failed attempts:** None was run. Treating all columns of Iceberg and Delta tables as refusable was rejected, since no condition would prune below a
  rule with a sub-query.
- **Cost:** Below such a rule, a condition on a refusable column prunes nothing and runs after the rule's join. That is new for the dates and
  timestamps of Delta tables and of Iceberg tables with imported files. Conditions on the other columns of an inferred Parquet table prune again. Not timed.
- **Test:** `UnreadableHiddenValueTest`, of which 17 of 21 cases failed, and `OrcReaderTest.aTimestampWithNanosecondsFailsOnlyItsOwnRow`.
