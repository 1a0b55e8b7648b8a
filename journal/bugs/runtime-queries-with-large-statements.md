# Large statements broke `system.runtime.queries`

- **Found by:** An independent tester of resource limits.
- **Symptom:** After 90 statements of 900 kB, a scan of the table failed with `RPC_MESSAGE_TOO_LARGE` until they expired. Long comments and view texts could do the same to `information_schema`.
- **Cause:** A split of a `MemoryTable` had 4,096 rows of any size, and a task any amount of payload.
- **Fix:** A split ends at 1 MB of text, and a scan task at 8 MB of payload. If the statements or error messages of one scan exceed a 128th of the heap, the longest are cut and end in `...`. The splits count toward `query.plan-memory`.
- **Failed attempts:** The limit in `TaskPlanner` alone left `max(length(view_definition))` over 80 views of 900 kB failing, because an input of few rows is given to one task earlier. The payload now counts as the scan's work.
- **Cost:** A scan of many large statements sees only their beginnings; a filter on `query_id` gives the whole text. A listing that selects more than a sixteenth of the heap in comments or view texts fails by name, and needs a filter on the schema.
- **Test:** `MemoryTableSplitTest`, `SystemTableTest`, `ScanPayloadTest`.
