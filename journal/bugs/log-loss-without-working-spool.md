# Entries had no witness while the spool was slow (open if no spool node works)

- **Found by:** The developers.
- **Symptom:** With two old coordinator disks and a stop of the spool nodes, a loss of entries was undetected if no node had synced within 1 s.
- **Cause:** `LogWitnesses` asked three nodes and gave up after 1 s. It did not wait at all while the nodes reconnected, as after each election.
- **Fix:** It asks all nodes after 500 ms, and waits for as long as one can still answer.
- **Failed attempts:** None. While no spool node works, only the coordinators can store an entry. Waiting then would also withhold the error that reports the outage, and every query of `system.runtime.nodes`. That case stays open, and so does a registration [while syncs are slow](slow-spool-syncs-block-statements.md).
- **Cost:** If all spool disks hang at once, commits, errors and first pages wait until the stall is reported (20 s), or for at most 30 s. If all nodes stop, they wait for 2 to 4 s.
- **Test:** `LogLossTest.lossIsDetectedIfEverySyncTakesSeconds` and `lossIsDetectedIfTheSpoolNodesAreReconnecting`. `lossIsDetectedIfAllSpoolDisksAreStalled` and `lossOfALaterRegistrationIsDetectedWhileSyncsAreSlow` are expected failures.
