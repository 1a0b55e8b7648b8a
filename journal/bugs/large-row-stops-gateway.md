# Unread result pages exhausted the heap

- **Found by:** An independent tester of resource limits.
- **Symptom:** Fifty clients that did not read a page of 15 MB, or four that read one of 177 MB, ended the gateway.
- **Cause:** The gateway and the leader buffered each whole page, and bounded at most their number.
- **Fix:** A `ResponseBudget` grants the bytes before a page enters the heap, and takes them back when the response is written. The gateway learns the size from `Content-Length`, and the leader from the block's header. A poll without room waits for a second and gets the same `nextUri` without rows.
- **Failed attempts:** None. Streaming through the gateway was rejected: a leader that stops in mid-page would then fail the client, and the leader's heap would hold the pages instead.
- **Cost:** A user with many unread pages waits. A page over two fifths of the gateway's heap or a quarter of the leader's fails by name. A refused page is read from the spool again.
- **Test:** `ResponseBudgetTest`, `GatewayPageMemoryIT`.
