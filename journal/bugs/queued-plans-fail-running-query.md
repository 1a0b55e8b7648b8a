# Queued plans failed a running query

- **Found by:** An independent tester of the memory limits.
- **Symptom:** A running `CREATE TABLE AS` failed at its commit with `QUERY_QUEUE_FULL` after other users had queued queries.
- **Cause:** First steps could fill `query.plan-memory`, and a later step needed as much free memory as its query already held.
- **Fix:** A quarter of the quota is reserved for later steps and commits. These need only twice their own size to be free, and a query may still take half of the quota.
- **Failed attempts:** Applying the old rule to the other three quarters reduced one user's share to three eighths.
- **Cost:** New queries are refused once three quarters of the quota are in use. A later step still fails if it exceeds half of what is free.
- **Test:** `CoordinatorMemoryTest.queuedPlansFailNoRunningQuery`.
