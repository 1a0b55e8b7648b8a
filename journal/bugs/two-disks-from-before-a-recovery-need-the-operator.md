# Two disks from before a recovery left the cluster without a leader (open if both have diverged)

- **Found by:** an independent tester of the log ID.
- **Symptom:** After a recovery, the missing coordinator returned, and another got an old disk. Release 0.2.0 continued with the third one's log.
- **Cause:** Every log with an earlier ID counted as diverged.
- **Fix:** A recovery stores the last entry of the log that it kept, in the file `recoveries`. A starting member whose log is not more recent
  has applied nothing that the recovered log lacks, so it takes the new ID and joins like any old disk, without an exit. The operator is
  needed only if both disks have entries that the recovery gave up, which are two conflicting histories.
- **Failed attempts:** Deleting the two logs on the word of one peer was [rejected](two-old-coordinators-erase-recovered-log.md).
- **Why the rest stays open:** No further attempt was made. After an interrupted recovery, the one member with the higher ID can have fewer entries than the two others, and the three disks
  do not show which history clients have relied on. Either automatic choice can delete confirmed entries.
- **Cost:** One small file.
- **Test:** `RaftLogTest.recoveredLogContinuesDespiteTwoDisksFromBeforeTheRecovery`, which also checks every member's entries. The test that
  expected no leader now uses diverged disks. `membersElectALeaderDespiteTwoDivergedDisks` is an expected failure.
