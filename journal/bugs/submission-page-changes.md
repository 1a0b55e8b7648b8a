# The ID page of `submit_query` changed to an error

- **Found by:** An independent tester, with a checker of recorded requests.
- **Symptom:** A second fetch of the token gave the error of the query, which had failed in between.
- **Cause:** `answerSubmission` returned any failure that existed at the time of the fetch.
- **Fix:** It returns the error only if the logged end is within 1 s of the logged start, and sends the ID only 250 ms after that. A failure in the first second whose log entry takes over 250 ms to commit can still follow the ID. The test of admission that the finder suggested fails for a query that is killed in a resource group's queue.
- **Cost:** `submit_query` of a long query waits 1.25 s instead of 1 s.
- **Test:** `GatewayConsistencyTest.repeatsTheIdPageOfASubmissionAfterTheQueryFails`.
