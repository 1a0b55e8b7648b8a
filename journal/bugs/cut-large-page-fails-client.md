# HAProxy does not protect a page over 2 MB

**Still open.**

- **Found by:** A reader of the promises.
- **Symptom:** A gateway that dies in the middle of a page with a row of over 1 MB can fail the client, although HAProxy is in front.
- **Cause:** HAProxy can hold back only a body that fits one buffer, and a page is 1 MB plus one row.
- **Fix:** None. The protocol cannot split a row, and HAProxy 2.6 has one buffer size for all requests and responses.
- **Failed attempts:** Buffers of 8 and 24 MiB protected larger pages, but [every open request took that much memory](haproxy-takes-24-mb-per-poll.md), so both were undone.
- **Cost:** None.
- **Test:** `ProxyIT.cutPageWithALargeRowBecomesStatus502` and two tests with larger pages, all expected failures.
