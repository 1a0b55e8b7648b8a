# A dropped table's files stay after an outage of over an hour (open)

- **Found by:** The project's own review, which had recorded it as a limit.
- **Symptom:** If an Iceberg catalog of the cluster is unavailable for over an hour after a `DROP TABLE`, the table's files are never deleted.
  The leader logs a warning with the table's name.
- **Cause:** `ChangeCleaner` gives up after 12 failed calls, and nothing else records the dropped table.
- **Failed attempts:** None. Unlimited retries were rejected: each pending clean-up keeps its query in the replicated state, so a retired
  catalog that is still configured would fill the coordinators' memory. A fix needs a bounded list of pending deletions outside that state.
- **Cost:** None, since nothing changed.
- **Test:** `TableCommitTest.cleanUpOutlastsACatalogOutageOfOverAnHour` is expected to fail.
