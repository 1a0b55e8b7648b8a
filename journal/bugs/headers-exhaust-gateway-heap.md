# Connections with large headers exhausted a gateway's heap

- **Found by:** A developer of the gateway, by reading the code.
- **Symptom:** A few hundred connections with 1 MB of headers each stopped the gateway.
- **Cause:** Headers were bounded only for each request. Jetty's parser also keeps its buffer while a connection is idle.
- **Fix:** On every node, `HeaderBudget` charges headers above about 5 kB to an eighth of the heap. A connection parses no further until a `HeaderPool` has granted the memory for the rest of its header, and keeps the used part until it has closed and no thread uses it. Trailers, which nothing reads, are limited to a few kB.
- **Failed attempts:** The first budget charged a header when it was complete or the socket was empty, and never waited. On busy cores a burst still exhausted a heap of 128 MB in some runs. Charging after each buffer failed in 3 of 8 runs, and also counting an evicted connection until its close callback in 5 of 12. The bug repeated once the gateway had 128 carrier threads. In that heap dump, 83 MB of large arrays were reachable from the stacks of parsing threads, and 3 MB only from the selector.
- **Cost:** It extends an internal class of Jetty. Requests with large headers wait under overload. Only `http.max-connections` bounds the sum of the smaller headers.
- **Test:** `GatewayPageMemoryIT.simultaneousLargeHeadersStopNoGateway` and `connectionsWithLargeHeadersStopNoGateway`.
