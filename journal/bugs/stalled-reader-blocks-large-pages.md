# One stalled reader blocked all large pages

- **Found by:** An independent tester of the memory limits.
- **Symptom:** While one client did not read a page of 29 MB, another user's page of that size was never sent.
- **Cause:** `ResponseBudget` granted one oversized response at a time, whatever its size.
- **Fix:** Oversized responses share a quota in bytes that equals the largest allowed page, so the bound on the heap is unchanged. A user's further responses must leave as much free as the user holds. A response over 4 MB that is not written within a second moves to an unnamed file in the data directory (`LargeBodyWriter`), which frees its heap. These files may take ten times the largest page, and one user half of that.
- **Failed attempts:** With the shared quota alone, a few unread pages still blocked other users until `http.idle-timeout`. Closing the connection of a slow reader was rejected, since it fails that query. The unsent bytes of a begun response must be kept or fetched again. Fetching them again would close the gap, but was not built: it needs requests for byte ranges of a page, and fails the client in mid-response if the cluster has no leader then.
- **Why the rest stays open:** Heap and disk are finite, and the number of stalled readers is not. Once both are full, a node must cut a begun response, drop its bytes and fetch them again, or make a new
  one wait. The first fails a query for another's sake. The second stops in mid-response during a failover of up to 60 s, and stock clients time out after 30. Only the third costs nothing but time.
  A reader that takes nothing loses its connection after `http.idle-timeout`.
- **Cost:** Large pages are copied once more. A gateway can use four times its heap on disk, and a leader 2.5 times. Pages still wait if several users fill that quota, or if the disk has less free space than the heap or 1 GB.
- **Test:** `ResponseBudgetTest.unreadOversizedResponsesLeaveRoomForAnotherUser` and `spilledResponsesDelayOnlyTheirOwnUser`, `GatewayPageMemoryIT.unreadLargePagesBlockNoOtherUserAndStayIntact`. `spilledResponsesOfManyUsersDelayNoOtherUser` and `LargeBodyWriterTest` are expected failures.
