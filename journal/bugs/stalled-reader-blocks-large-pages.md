# One stalled reader blocked all large pages

- **Found by:** An independent tester of the memory limits.
- **Symptom:** While one client did not read a page of 29 MB, another user's page of that size was never sent.
- **Cause:** `ResponseBudget` granted one oversized response at a time, whatever its size.
- **Fix:** Oversized responses share a quota in bytes that equals the largest allowed page, so the bound on the heap is unchanged. A user's further responses must leave as much free as the user holds.
- **Failed attempts:** None. Closing the connection of a slow reader was rejected, since it fails that query.
- **Cost:** A page that does not fit beside the unread ones still waits until they are read, or until `http.idle-timeout` closes their connections.
- **Test:** `ResponseBudgetTest.unreadOversizedResponsesLeaveRoomForAnotherUser`.
