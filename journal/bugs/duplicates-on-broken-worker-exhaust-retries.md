# Duplicates on a broken worker use up a task's attempts

- **Found by:** An independent tester of the scheduler.
- **Symptom:** Four duplicates of a slow task failed within seconds, and one kill of its healthy worker then failed the query.
- **Cause:** A straggler was duplicated again after each failed duplicate.
- **Fix:** After two failed duplicates, an attempt that makes progress gets no further one.
- **Failed attempts:** None.
- **Cost:** Such a task stays slow.
- **Test:** `StragglerTest.failedDuplicatesLeaveARetryForALostWorker`.
