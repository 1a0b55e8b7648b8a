# HAProxy did not protect a page over 2 MB

- **Found by:** A reader of the promises.
- **Symptom:** A gateway that died in the middle of a page with a row of over 1 MB could fail the client, although HAProxy was in front.
- **Cause:** HAProxy can hold back only a body that fits one buffer, and a page is 1 MB plus one row. HAProxy 2.6 has one buffer size for all requests and responses.
- **Fix:** The same configuration file also runs a second process with buffers of 40 MiB. When the first sees the length of a larger page, it redirects the client to a path that it forwards to the second. A page can be fetched twice, so the gateway needs no change.
- **Failed attempts:** Buffers of 8 and 24 MiB in one process protected larger pages, but [every open request took that much memory](haproxy-takes-24-mb-per-poll.md), so both were undone.
- **Limit:** A page over 40 MB, a ninth concurrent one, and any while the second process is down are streamed unchecked, as before.
- **Cost:** A second fetch of each page over 2 MB from the leader, whose time was not measured. The second process took 16 MB when idle, and at most 480 MB while 20 clients fetched 100 pages of 34 MB from a stub, in one run.
- **Test:** `ProxyIT.cutPageWithALargeRowBecomesStatus502` and two tests with larger pages, which now follow redirects as the stock clients do, and `stockClientsReadLargePagesWithAndWithoutTheSecondProxy`.
