# A short outage of the store reordered waiting detached statements

- **Found by:** An independent tester of the gateway's fixes. It was a regression.
- **Symptom:** With a user limit of 1, a DELETE ran after the INSERT behind it. A second outage within 10 s abandoned it.
- **Cause:** For 10 s after an outage, a gateway registered a detached statement but did not start it. After 5 s the registration stopped counting toward the limit.
- **Fix:** The delay holds the registration, and with it the user's later statements in that routing group. A requested start is sent right after the registration, and each pass repeats the pending starts before it dispatches.
- **Second fix:** Another tester found that a new statement bypassed the queue until the gateway noticed the end of the outage. A user with a limit now always queues behind their waiting statements, and gets status 503 if the store is down.
- **Failed attempts:** None.
- **Cost:** That user's ordinary statements wait for the 10 s too.
- **Test:** `StoreFailureTest.detachedQueriesKeepTheirOrderAfterAnOutage`.
