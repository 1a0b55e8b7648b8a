# Repairs to a spool node with a stalled disk never ended

- **Found by:** an independent tester of the core.
- **Symptom:** With `fdatasync` stalled on one of four spool nodes and another node dead, 5 to 7 of 40 results had one replica 150 s later.
- **Cause:** A node's health was its heartbeat, which needs no disk, and a copy had no deadline.
- **Fix:** `DiskMonitor` reports in each heartbeat whether reads, or writes and syncs, are pending and none has ended for
  `spool.disk-stall-timeout`. The leader gives such a node no objects and copies its replicas elsewhere, from the node itself if need be.
  Independently, `RepairTargets` abandons the copies of a target that finishes none in time, and prefers other targets afterwards.
- **Failed attempts:** Rejected without a run: stopping the heartbeats, or exiting. A node whose syncs stall can hold the only replica of a
  result and still serve it, and a stall of all disks would stop all nodes. Refusing requests was rejected because a slow disk would then
  fail attempts that succeed by waiting.
- **Cost:** Two short locks for each disk operation. A disk that needs over 20 s for each sync causes copies. The heartbeat has new fields.
- **Test:** `DiskMonitorTest`; `NodeLifecycleTest.aHeartbeatReportsStalledWritesUntilTheyEnd`;
  `SpoolOutageTest.repairToAStalledNodeIsRepeatedOnAnother`, `resultsAreCopiedOffANodeWhoseWritesStall` and
  `stallOfAllDisksRecomputesNothing`.
