# Nothing verified a retained result

- **Found by:** the developers, and shown by an independent tester of the cluster.
- **Symptom:** One replica of a result was corrupted, and the other node lost its disk a minute later: `RESULT_LOST`.
- **Cause:** Only a read verified checksums.
- **Fix:** After each inventory the leader names the node's replicas of results, and `ReplicaScrubber` verifies their blocks, headers and
  file names. It is driven by the leader because a restarted node does not know which objects are results.
- **Cost:** Up to `spool.scrub-rate` (10 MB/s) of reads on each node. `spool-control` is at version 4.
- **Test:** `ReplicaDamageTest.scrubReportsTheDamagedReplicaOnly` and `ResultDurabilityTest.nodesScrubResultsAndNoOtherObjects`.
