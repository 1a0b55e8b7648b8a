# A drained cluster still had unread results

- **Found by:** an independent tester of the cluster; the developers had recorded the case of detached results.
- **Symptom:** After a failover, `drain --wait` returned while a client was between two pages, and emptying the cluster gave that client
  status 404. A drain never waited for a detached result, or for a client that was silent for two minutes.
- **Cause:** The drain relied on a cache of recent polls in one coordinator's memory.
- **Fix:** The log records the readers of each query (`Delivery`). The leader lists the unread results, and the gateway reports `DRAINED`
  only without any. `drain` names the queries, and a kill gives a result up. The cache now serves only the gateway's limits, which after a
  failover count a reader again from its next request.
- **Failed attempt:** The end of a reader was first logged up to 100 ms after its last response. A restart of the leader lost such records,
  and a later drain waited for results that had been read.
- **Cost:** A drain waits up to 15 minutes for an abandoned result and 24 hours for a detached one, unless they are killed. The last
  response of each query waits for one more commit, for at most a second, and so does `attach_query`. `log` is at version 4.
- **Test:** `ClusterDrainIT` and `UnreadResultTest`.
