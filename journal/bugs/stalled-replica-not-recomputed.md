# An input whose last replica was on a stalled disk was never recomputed

- **Found by:** an independent tester of the core.
- **Symptom:** With one replica on a dead node and one on a stalled disk, a query had neither rows nor an error after 330 s.
- **Cause:** Only missing heartbeats started a recomputation. Failed reads were timed for each reading task, and never for the object.
- **Fix:** A node whose reads stall counts as absent. `ReadFailures` also starts the recomputation of an object that two workers, or the
  only one, could not read for `scheduler.object-loss-timeout`, counted from the reader's last progress. A failed write of the same query
  withdraws that evidence, since the workers are then the likelier cause, and the recomputation would use up its attempts.
- **Failed attempts:** Judging each object by itself took 15 s for each, so one unreadable object now stands for all of its query on the
  same nodes. The scan also skipped objects with two healthy nodes, which failed 4 of 1,000 seeds of `LongSpoolOutageTest`.
- **Cost:** A task may be recomputed although its replica would have become readable again. A finished result in the same position stays
  unreadable until a node returns.
- **Test:** `SpoolOutageTest.inputWhoseLastReplicaNoWorkerCanReadIsRecomputed`,
  `inputWhoseLastReplicaIsOnAStalledDiskIsRecomputedBeforeAReadFails` and `workersThatAreCutOffFromAllSpoolNodesWaitForTheirInput`.
