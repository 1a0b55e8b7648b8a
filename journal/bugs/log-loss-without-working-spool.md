# Entries had no witness while the spool was slow (open if the workers restart too)

- **Found by:** The developers.
- **Symptom:** With two old coordinator disks and a stop of the spool nodes, a loss of entries was undetected if no node had synced within 1 s.
  After the first fix it still was if no spool node worked, and for a registration [while syncs are slow](slow-spool-syncs-block-statements.md).
- **Cause:** `LogWitnesses` asked three nodes and gave up after 1 s. It did not wait at all while the nodes reconnected, as after each election.
  Only spool nodes were witnesses.
- **Fix:** It asks all nodes after 500 ms, and waits for as long as one can still answer. Where it cannot wait for them, `WorkerWitnesses`
  waits until one of three workers has the sequence. A worker reports it to each later leader of that log, also to one of an earlier term.
- **Rejected:** Waiting for the spool without a limit would withhold the error that reports its outage, and every query of
  `system.runtime.nodes`. A file on the workers was not built: they have no durable state, are replaced freely, and share their disk with the
  stalled spool node in the reference deployment. The gateways' store may be down at the same time, and no commit may depend on it.
- **What remains:** The loss is undetected if no spool node could sync, and those three workers restart or were silent, and two coordinators
  return with old disks.
- **Why no witness closes it:** A loss shows only in a node whose state differs from the run without the entry. Here no disk outside the coordinators accepts a write, their own are rolled
  back, and every memory is cleared, so no such node exists. A further witness only adds one fault to that list. The alternative is to send no response while none can write, which withholds
  the error that P5 promises for an outage of the spool.
- **Cost:** If all spool disks hang at once, commits, errors and first pages wait until the stall is reported (20 s), or for at most 30 s. If all nodes stop, they wait for 2 to 4 s.
  The workers add one round trip then, or a second if they are silent. With a working spool nothing is sent. The format `worker-control` has two more messages.
- **Test:** `LogLossTest.lossIsDetectedIfEverySyncTakesSeconds`, `lossIsDetectedIfTheSpoolNodesAreReconnecting`, `lossIsDetectedIfAllSpoolDisksAreStalled`
  and `lossOfALaterRegistrationIsDetectedWhileSyncsAreSlow`, and `WorkerTest.reportsTheRecordedLogSequenceToEveryLeaderOfThatLog`.
  `LogLossTest.lossIsDetectedIfAllSpoolDisksAreStalledAndTheWorkersRestart` is an expected failure.
