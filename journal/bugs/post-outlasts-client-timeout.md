# A POST could outlast its client's timeout

- **Found by:** An independent tester, by reading the code. It was not reproduced.
- **Symptom:** With PostgreSQL paused, the response could take more than 30 s.
- **Cause:** An attempt could begin after 18 s, and the timeouts of its calls to the store and the cluster add up.
- **Fix:** The POST gets status 503 after 27 s. A late registration is never polled, so it never starts.
- **Failed attempts:** None.
- **Cost:** One virtual thread for each POST.
- **Test:** `SharedPostgresStoreIT`, `DeadlineTest`.
