# A short join waited for a long task whose table was underestimated

- **Found by:** An independent tester of the latest fixes. It was a regression of [the fix for idle tables](idle-join-tables-fail-queries.md).
- **Symptom:** A join of 4 s had no result after 40 s beside a query with tasks of minutes, although the heap had room.
- **Cause:** Admission counted the measured sizes. A running stage cannot be unloaded, so one that nearly filled the pool kept out every other join.
- **Fix:** Admission counts the estimates again, and the measured sizes decide only when idle tables are freed. The join took 3.9 s.
- **Cost:** The earlier bug's case has 17 to 23 failed attempts instead of 3, and is no slower.
- **Test:** `WorkerTest.underestimatedSharedInputOfARunningStageDelaysNoOtherStage`. It replaces the test that required the wait.
