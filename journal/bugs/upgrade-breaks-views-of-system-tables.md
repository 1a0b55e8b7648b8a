# A view of a system table was stale after an upgrade

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** A view that 0.3.0 stored as `SELECT * FROM system.runtime.queries` failed with `VIEW_IS_STALE`.
- **Cause:** Later releases added columns, also between the earlier ones, and a view keeps its `*`.
- **Fix:** A view that reads a built-in table omits the result columns whose names it was not stored with.
- **Failed attempts:** None.
- **Cost:** `INSERT INTO t SELECT * FROM system.runtime.queries` into an older table still needs a column list.
- **Test:** `KnownViewIssuesTest`.
