# HAProxy did not protect a page over 2 MB

- **Found by:** A reader of the promises.
- **Symptom:** A gateway that died in the middle of a page with a row of over 1 MB failed the client, although HAProxy was in front.
- **Cause:** HAProxy can hold back only a body that fits one buffer, and a page is 1 MB plus one row.
- **Fix:** The buffer is 24 MiB, which protects a row with the largest value that a function builds, also in Base64. A larger row stays unprotected: the protocol cannot split a row, and HAProxy has one buffer size for all connections.
- **Failed attempts:** A buffer of 8 MB left that value unprotected.
- **Cost:** HAProxy can hold 24 MiB instead of 2 MB for each direction of a connection that sends that much.
- **Test:** `ProxyIT.cutPageWithALargeRowBecomesStatus502` and `cutPageWithTheLargestValueBecomesStatus502`. A row with two such values is an expected failure.
