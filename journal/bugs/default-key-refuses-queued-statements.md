# The gateway's default idempotency key failed detached exports and resumes

- **Found by:** An independent tester of the core, with a checker of recorded requests.
- **Symptom:** A detached export got `NOT_SUPPORTED`, and a detached resume of a write `QUERY_NOT_RESUMABLE`, whenever it had waited in the gateway.
- **Cause:** The gateway gives such a statement its queue ID as a key, against a replay after a restore. A files catalog has no keys, and a resume refuses a key that the first run lacked.
- **Fix:** The planner drops a key of that form if the catalog has none. The gateway adds none to a resume, which only one call can win anyway.
- **Failed attempts:** A separate session property was rejected: gateways are upgraded first, and an older cluster refuses an unknown property.
- **Cost:** One more lookup in the catalog for a detached write that has waited. Not measured.
- **Test:** `UnattendedQueryIT.detachedExportThatHasWaitedInTheGatewaySucceeds`, `StoreFailureTest.aDetachedResumeThatHasWaitedHasNoIdempotencyKey`.
