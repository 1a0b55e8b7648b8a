# A log that outgrew its loss hid that loss

- **Found by:** An independent tester of the coordinators and the spool.
- **Symptom:** After a return with old disks, `COORDINATOR_LOG_LOST` ended by itself after three failovers. If the spool nodes returned after a failover, it was never reported.
- **Cause:** A witness's sequence was only compared with the log's length at the last election, and the shortened log used the lost numbers and terms again. The leader also overwrote
  the sequence of a worker that had proved the loss.
- **Fix:** `LogSequence` jumps with the time at each election, and keeps the range of each term. The number of a lost entry stays in a gap for good. No worker is sent a sequence while a node
  disagrees.
- **Failed attempts:** The first design kept only each term's first sequence, and logged each proof. It was dropped before a run, since late nodes would still miss a loss that includes an election.
- **Cost:** The state has the ranges of the last 1,000 terms; a witness that is older proves nothing. While the log's time is ahead of the clocks, the numbers jump less, but still grow. The log
  format was already raised for this release.
- **Test:** `LogLossTest.refusalOutlastsFailoversAfterWhichTheLogIsLongerThanTheLostOne`, `lossIsDetectedByNodesThatReturnAfterAFailover` and
  `lossOfAnElectionIsDetectedByNodesThatReturnAfterTheLogHasOutgrownIt`.
