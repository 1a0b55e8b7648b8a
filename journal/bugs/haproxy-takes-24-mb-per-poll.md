# HAProxy took 24 MB for every open request

- **Found by:** An independent tester of the gateway.
- **Symptom:** With 200 polling clients, HAProxy took about 7 GB and 2.5 cores. With the 2 MiB buffer of 0.2.0 it took 437 MB and 0.2 cores.
- **Cause:** The fix of [cut large pages](cut-large-page-fails-client.md) raised `tune.bufsize` to 24 MiB. For `retry-on empty-response`, HAProxy copies each request's whole buffer, not only the used part.
- **Fix:** That change is undone: the buffer is 2 MiB. The loss of HAProxy fails every client, which is worse than the failure of those that read a large page while a gateway dies.
- **Failed attempts:** With 24 MiB and retries of POST only, HAProxy took 4 GB. With `retry-on conn-failure` alone it took 16 MB and passed 938 queries across 4 gateway kills, but it then repeats no request that a dying gateway has accepted, and Java clients ignore the status of a cancel.
- **Cost:** A response over 2 MB is unprotected, as in 0.2.0. With 700 clients that poll once a second, six alternating runs of each file took 1,485 to 1,859 MB and 0.52 to 0.61 cores, against 1,463 to 1,868 MB and 0.47 to 0.66 cores with the file of 0.2.0.
- **Test:** `ProxyIT.openPollTakesLessThanThreeMegabytes`; `requestWithoutAResponseIsRetried` and `cutPageThatFitsTheBufferBecomesStatus502` cover the protection.
