# A log ID from a clock that was ahead let an old coordinator stop an emptied cluster

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** A recovery ran on a coordinator whose clock was a day ahead. The cluster was emptied that day, and one coordinator returned
  with its old disk. It did not rejoin, and the restart of another coordinator left the cluster without a leader.
- **Cause:** The recovery took its log ID from one clock, and a lower ID never replaces a higher one.
- **Fix:** The recovery asks its peer for the time, and takes the earlier clock. `ClusterClock` already limits the ID of a new log.
- **Failed attempts:** None. Letting two coordinators replace a higher ID was rejected, since they may be two old disks.
- **Cost:** One more request. Two clocks cannot show which is wrong: if either is behind the time of an earlier recovery of the same log,
  a member that returns from that one waits until its directory is emptied. If both are ahead, the ID is still in the future.
- **Test:** `RaftLogTest.logThatWasRecoveredWithAClockAheadIsReplacedAfterTheClusterIsEmptied`.
