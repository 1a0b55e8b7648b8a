# The drain of a 0.2.0 cluster missed one kill and counted a refused one

- **Found by:** A review of [the drain of old clusters](upgrade-from-0.2.0-loses-detached-result.md).
- **Symptom:** After a kill by a `_gateway` ID, the drain still waited for the query. After the refused kill of a committing write, it did not wait for that write's result.
- **Cause:** The gateway recorded the kill under the ID in the request, and took every status 409 for that of a finished write.
- **Fix:** It records the cluster's ID, and ignores a refusal for a query that it last saw unfinished.
- **Failed attempts:** None.
- **Cost:** The kill of a write within a second of its end may have to be repeated.
- **Test:** `ReleasedClusterDrainTest`.
