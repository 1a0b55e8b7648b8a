# Large waiting statements exhausted the gateway's heap

- **Found by:** An independent tester of the gateway.
- **Symptom:** 580 waiting statements of 900 kB stopped the gateway, also after each restart.
- **Cause:** The queue was bounded by count, and every statement was in the heap.
- **Fix:** The heap has a summary and a route for each. The statement is read when a cluster can take it. `gateway.queue.max-size` bounds the store, and the bodies of open POSTs take a sixteenth of the heap. One user may take half of each.
- **Failed attempts:** None.
- **Cost:** One more read for each dispatch, and for each waiting statement after a change of the rules. A user name, routing group or host above 2,048 characters is refused.
- **Open:** The headers of open requests are bounded only for each request.
- **Test:** `GatewayMemoryTest`, `SubmissionMemoryTest`, `SubmissionLimitTest`, `QueueIsolationTest.oneUserTakesAtMostHalfOfTheQueueSize`.
