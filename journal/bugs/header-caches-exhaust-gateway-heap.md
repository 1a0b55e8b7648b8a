# Idle connections exhausted a gateway's heap

- **Found by:** A developer of the gateway, by reading Jetty's parser.
- **Symptom:** About 1,000 connections that had each sent two small requests stopped a gateway with a heap of 128 MB.
- **Cause:** Jetty builds a cache of header fields, of about 100 kB, for each reused connection of its server and its client.
- **Fix:** The caches are off.
- **Failed attempts:** None.
- **Cost:** Repeated fields are parsed again; not timed.
- **Test:** `GatewayPageMemoryIT.reusedConnectionsStopNoGateway`.
