# The ID page of `submit_query` changed to an error

- **Found by:** An independent tester, with a checker of recorded requests.
- **Symptom:** A second fetch of the token gave the error of the query, which had failed in between.
- **Cause:** `answerSubmission` returned any failure that existed at the time of the fetch.
- **Fix:** It returns the error only if the logged end is within 1 s of the logged start. After that second it commits a barrier before it sends the ID, so every failure with an earlier timestamp is visible.
- **Failed attempts:** Waiting 250 ms instead of the barrier missed a failure whose log entry took longer. The test of admission that the finder suggested fails for a query that is killed in a resource group's queue.
- **Cost:** One log entry for each `submit_query` of a query that takes over a second, instead of the wait of 250 ms. Not measured.
- **Test:** `GatewayConsistencyTest.repeatsTheIdPageOfASubmissionAfterTheQueryFails` and `repeatsTheIdPageOfASubmissionWhoseFailureIsCommittedLate`.
