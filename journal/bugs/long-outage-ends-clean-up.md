# A dropped table's files stay after an outage of over an hour 

- **Found by:** The project's own review, which had recorded it as a limit.
- **Symptom:** If an Iceberg catalog of the cluster is unavailable for over an hour after a `DROP TABLE`, the table's files are never deleted.
  The leader logs a warning with the table's name.
- **Cause:** `ChangeCleaner` gives up after 12 failed calls, and nothing else records the dropped table.
- **Fix:** The leader goes on hourly after a retryable failure for at most 100 clean-ups. At first it counted all pending ones, so the writes of a busy
  cluster ended a single overdue one. Beyond that it gives up as before, so that
  a retired catalog cannot fill the replicated state. A dropped table's record no longer depends on the clean-up, and `remove_orphan_files` finds what
  an abandoned one leaves.
- **Failed attempts:** None.
- **Cost:** Up to 100 ended queries stay in the replicated state during an outage.
- **Test:** `TableCommitTest.cleanUpOutlastsACatalogOutageOfOverAnHour` and `theCleanUpsOfLaterWritesDoNotEndAnOverdueOne`.
- **Why a limit stays:** During the outage, the replicated state is the only place that can name these files, it is in memory, and the number of failed writes has
  no bound. `overAHundredCleanUpsOutlastACatalogOutageOfOverAnHour` is expected to fail.
