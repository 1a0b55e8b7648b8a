# HAProxy did not protect a page over 2 MB

- **Found by:** A reader of the promises.
- **Symptom:** A gateway that died in the middle of a page with a row of over 1 MB failed the client, although HAProxy was in front.
- **Cause:** HAProxy can hold back only a body that fits one buffer, and a page is 1 MB plus one row.
- **Fix:** The buffer is 8 MB, which protects rows of up to about 7 MB. A larger row stays unprotected: the protocol cannot split a row, and HAProxy has one buffer size for all connections.
- **Failed attempts:** None.
- **Cost:** HAProxy can hold 8 MB instead of 2 MB for each direction of a connection that sends that much.
- **Test:** `ProxyIT.cutPageWithALargeRowBecomesStatus502`.
