# A leader that could not connect to the spool nodes kept its role

- **Found by:** an independent tester of the cluster.
- **Symptom:** With the leader's outgoing connections to the spool nodes dropped, every query failed with `SPOOL_UNAVAILABLE`.
- **Cause:** `Connectivity` counted only the incoming control connections, but a leader also reads sizes and pages.
- **Fix:** Every coordinator pings each spool node on its read connection. A node that sends heartbeats but has not answered for 5 s does
  not count. With two such nodes, the leader hands over to a standby that has fewer.
- **Failed attempts:** None.
- **Cost:** One ping a second from each coordinator to each spool node.
- **Test:** `LeaderConnectivityTest`.
