# The statement quota expired pages and errors early

- **Found by:** A reader of the promises. It came with the [limit on small statements](small-statements-exhaust-heap.md).
- **Symptom:** Near a user's share of `query.statement-memory`, fully read queries expired after 2 minutes and failed ones after 5, instead of 15.
- **Cause:** Expiry was the only way to free a statement's text.
- **Fix:** No query expires early. Once a user holds over half as much as is free, `RetainedTexts` cuts the texts of their oldest ended queries to 256 characters and drops their prepared statements. It waits 5 s after a query's end, so that the gateway's history gets the whole text. A write also drops its catalog's payload after its clean-up.
- **Failed attempts:** None.
- **Cost:** By the quota's estimates an ended query still takes 2 to 4 kB for 15 minutes. With a 2 GB heap, one user therefore gets `QUERY_QUEUE_FULL` above a sustained 70 to 140 statements a second (calculated). A history that could not fetch a report in time keeps the cut text.
- **Test:** `CoordinatorMemoryTest.queriesOfAUserAtTheLimitStayForTheirWholeRetention` and `batchesOfTwiceTheQuotaSucceedAndKeepTheirPages`.
