# Replaced spool nodes counted as capacity

- **Found by:** a reader of the code, confirmed in the simulator and on real processes.
- **Symptom:** After eight replacements among four spool nodes, one user's result could take 60% of the spool despite a quota of 40%, and a
  query of twice the capacity filled the spool before it failed.
- **Cause:** The log kept every spool node's ID. Each counted toward the spool's size for 15 minutes after its loss, and again after every failover.
- **Fix:** A node with a new ID replaces a lost one that was not larger. `LostNodeRemover` removes a node from the log once it is replaced or
  has been absent for 15 minutes, and holds no needed object.
- **Failed attempts:** Rejected without a run: counting only reachable nodes, since a restart would then lower the result quota and evict results.
- **Cost:** A removed node that returns has lost its replicas of consumed stages. A node that joins before its predecessor's notice replaces nothing, so
  such a batch still counts twice for 15 minutes.
- **Test:** `SpoolNodeReplacementTest`.
