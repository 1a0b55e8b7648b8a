# Duplicates on a broken worker use up a task's attempts

- **Found by:** An independent tester of the scheduler.
- **Symptom:** Four duplicates of a slow task failed within seconds, and one kill of its healthy worker then failed the query.
- **Cause:** Avoiding a worker on which the task had failed was only a preference, and the other worker had the first attempt.
- **Fix:** A duplicate never goes to such a worker.
- **Failed attempts:** Allowing only two failed duplicates broke `OvernightQueryTest`. The last task of a stage stayed slow, and the query then failed
  with a projected need of 1.5 TB on the 1.4 TB that a lost rack had left. Whether that refusal depends too much on timing was not examined.
- **Cost:** In a small cluster such a task stays slow.
- **Test:** `StragglerTest.failedDuplicatesLeaveARetryForALostWorker`.
