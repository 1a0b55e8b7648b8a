# A loop of small statements was never limited

- **Found by:** A reader of the code; an independent tester reproduced it.
- **Symptom:** 7,000 statements of 3,500 characters ended two coordinators with a heap of 128 MB.
- **Cause:** The quota exempted 4,096 bytes of each query. The log cache also took up to 64 MB of any heap.
- **Fix:** Every query is charged its size and a fixed overhead. Near the limit, the [texts of ended queries are dropped](statement-quota-expires-pages-early.md). Log segments are a 64th of the heap, up to 16 MB.
- **Failed attempts:** None.
- **Cost:** A user whose queries of 15 minutes fill an eighth of the heap without their texts gets `QUERY_QUEUE_FULL`.
- **Test:** `StatementQuotaTest.smallStatementsCount`, `CoordinatorMemoryTest.queriesOfAUserAtTheLimitStayForTheirWholeRetention`.
