# Result columns and plans were not counted

- **Found by:** An independent tester of resource limits.
- **Symptom:** Twelve statements with 9,000 long column names ended all coordinators.
- **Cause:** The quota counted only text, session and logged pages. Columns, plans, task inputs, stage descriptions, errors of attempts and reader IDs had no bound in bytes.
- **Fix:** Every planned record is reserved before it is queued or logged. Plans have their own quota, `query.plan-memory`, so that retained statements cannot fail a running query at a later step. `HistoryQuota` drops the oldest attempt history by size. Messages beyond 1 MB in a stage are cut, and a query keeps 256 reader IDs.
- **Failed attempts:** None.
- **Cost:** One user's plans may take an eighth of the heap by default. A heap under 2 GB keeps the attempts of fewer than 300,000 tasks. The log has a new record, `HistoryDropped`.
- **Test:** `StatementQuotaTest.resultColumnsCount`, `CoordinatorMemoryTest`.
