# Short joins with underestimated tables starved a larger one

- **Found by:** An independent tester of the latest fixes. It was a regression of [the fix for idle tables](idle-join-tables-fail-queries.md).
- **Symptom:** A join's attempts stayed queued on the worker while 150 later queries finished.
- **Cause:** Each new stage passed as negligible, and then counted with its measured size, so the pool never had room for the waiting one.
- **Fix:** [Admission counts the estimates again](short-join-waits-for-underestimated-table.md). The join ended after 40 s, against 41 s before the regression.
- **Cost:** Underestimated stages can start together and be evicted again. The case of the idle tables has 17 to 23 failed attempts instead of 3, and is no slower.
- **Test:** `WorkerTest.underestimatedSharedInputOfARunningStageDelaysNoOtherStage`.
