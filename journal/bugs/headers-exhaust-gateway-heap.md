# Connections with large headers exhausted a gateway's heap

- **Found by:** A developer of the gateway, by reading the code.
- **Symptom:** A few hundred connections with 1 MB of headers each stopped the gateway.
- **Cause:** Headers were bounded only for each request. Jetty's parser also keeps its buffer while a connection is idle.
- **Fix:** `HeaderBudget` charges headers above about 5 kB to an eighth of the heap. Above that it closes the least recently used of those connections that are idle or still sending headers, or else refuses the request.
- **Failed attempts:** With one limit for all sizes, 90 POSTs with delayed bodies got other users' prepared statements refused. Headers above about 85 kB now get only half of the budget. Several hundred such POSTs with smaller headers can still fill it.
- **Cost:** It extends an internal class of Jetty. Only `http.max-connections` bounds the sum of the smaller headers. The coordinators' ports have no budget.
- **Test:** `GatewayPageMemoryIT.connectionsWithLargeHeadersStopNoGateway`.

**Still open.** On busy cores, the test's burst of 600 connections ran a 128 MB gateway out of memory in some runs, so the test is an
intermittent expected failure. Heap histograms showed 110 MB of byte arrays, 498 connections and 588 virtual threads: closed connections
seem to stay reachable, with their parsers' buffers, from threads that have not run yet. Two attempts failed and were undone: charging after
each buffer (3 of 8 runs failed), and also counting an evicted connection until its close callback (5 of 12). Not tried: bounding the
connections that parse a large header at one time.
