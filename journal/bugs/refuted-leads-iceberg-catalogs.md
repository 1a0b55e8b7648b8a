# Leads in Iceberg catalogs and object storage that were no bugs

These were decided by reading the code.

**An unknown outcome after a resume in a REST catalog.** A leader that is killed between its commit marker and its permit has sent nothing, but the marker
says that it may have. The resumed write still commits while the table's last 100 commits, or its unexpired snapshots, would show its key. Beyond both, it ends
with `COMMIT_OUTCOME_UNKNOWN` and keeps its files, so nothing is lost or repeated. The log's lack of a permit cannot replace the marker, since a recovery
can lose the end of the log; see [rest-commit-markers-stay](rest-commit-markers-stay.md).

**A failed refresh of AWS credentials.** The SDK's provider chain hides the cause of a failure only while it looks for a provider. In version 2.59.7, a refresh
calls the last provider directly, so `OutageRetryingClient` sees its `IOException`.

**A second `add_files` after `optimize` doubles the rows.** It does, and so does Trino: its `addFiles` compares the paths with those of `table.newScan().planFiles()`,
which are the current snapshot's. Iceberg's specification only forbids one path twice in a snapshot. Remembering every imported path would refuse the documented
re-import after a `DELETE` by `"$path"`, and would need a list that outlives expiry. The manual now says so; an `idempotency_key` makes a retry safe.
