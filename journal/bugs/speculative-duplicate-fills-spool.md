# A speculative duplicate filled the spool, and failed its query

- **Found by:** An independent tester of the core.
- **Symptom:** A query that ran alone and needed 60% of the spool failed with `SPOOL_CAPACITY_EXCEEDED`, without any fault.
- **Cause:** Its skewed task was slow for its input, so it got a duplicate. Both attempts wrote until both were refused, and nothing canceled either.
- **Fix:** Once the writes of two attempts of a task have been refused, only the one that has written most continues. While it runs, the task gets no new duplicate.
- **Failed attempts:** Canceling a task's other attempts at the first refusal was rejected without a run. One full node refuses a write too, and a straggler would then cancel its faster duplicate.
- **Cost:** If that attempt hangs later on a worker that still answers, it is replaced only after `scheduler.attempt-stall-timeout`. The query waits until the spool nodes have freed the duplicate's space.
- **Test:** `SpoolCapacityTest.duplicateThatFillsTheSpoolIsCanceledAndNotRepeated`, which fails without either half of the fix.
