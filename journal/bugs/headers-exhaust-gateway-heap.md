# Connections with large headers exhausted a gateway's heap

- **Found by:** A developer of the gateway, by reading the code.
- **Symptom:** A few hundred connections with 1 MB of headers each stopped the gateway.
- **Cause:** Headers were bounded only for each request. Jetty's parser also keeps its buffer while a connection is idle.
- **Fix:** `HeaderBudget` charges headers above about 5 kB to an eighth of the heap. Above that it closes the least recently used of those connections that are idle or still sending headers, or else refuses the request.
- **Failed attempts:** With one limit for all sizes, 90 POSTs with delayed bodies got other users' prepared statements refused. Headers above about 85 kB now get only half of the budget. Several hundred such POSTs with smaller headers can still fill it.
- **Cost:** It extends an internal class of Jetty. Only `http.max-connections` bounds the sum of the smaller headers. The coordinators' ports have no budget.
- **Test:** `GatewayPageMemoryIT.connectionsWithLargeHeadersStopNoGateway`.

The first version charged an incomplete header only when its connection had to wait. On busy cores its test ran out of memory, and still did
when the parser charged after each buffer. A heap histogram showed hundreds of closed connections beside as many waiting threads. An evicted
connection now counts until its close callback has run.
