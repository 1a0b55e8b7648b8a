# One pause quarantined a healthy spool node

- **Found by:** a run on 250 machines, which quarantined five nodes without any fault.
- **Symptom:** With a spool node on each of six workers' hosts, and pauses of 0.7 s of those nodes in turn, 0.5.0 quarantined two nodes in one deployment and one in another.
  Such pauses of the workers, which we had expected to do the same, quarantined none in one deployment.
- **Cause:** A writer suspected a node after three slow chunks, even concurrent ones, and then skipped it for 5 s. The leader counted each skip as a failure. A node gets
  most of its first replicas from its own host, so one incident gave five in a row. We did not confirm that this was the cause on 250 machines.
- **Fix:** Slow chunks that overlap count once. A writer reports the nodes that failed or stayed slow, and a skip counts for nothing. The failure that starts a quarantine
  must be of an attempt that began after the first was reported. Two deployments with the same pauses then quarantined no node.
- **Cost:** A broken node is tried for one more round of attempts.
- **Test:** `SlowWriteDetectorTest.onePauseThatDelaysManyConcurrentChunksMakesNoNodeSuspect`, `WriteFaultTest.reportsANodeThatFailedButNotOneThatItSkippedForThat` and
  `SpoolBookkeepingTest.spoolNodeThatFailsOnlyTheWritesOfOneMomentIsNotQuarantined`.
