# Two running coordinators have no leader after one of them restarts (open, no safe fix)

- **Found by:** the developers.
- **Symptom:** The leader L and a standby R stop, and R returns. R and the other standby P wait for L or for `recover-coordinator`.
- **Cause:** One coordinator may return with an old disk without loss, and R and P cannot tell these two runs apart:
  1. L and R stop. R returns with its intact disk.
  2. P's connections close at the same moment. L and R commit an entry, and a client gets the acknowledgement. L and R stop, and R returns
     with its disk as it was at that moment.

  R's disk, P's memory and all messages between them are equal in both runs. A rule that elects a leader in the first loses the entry in
  the second. Anything that R stores, such as a mark of a clean shutdown, is restored with the old disk: in the second run, R then merely
  restarts once more, out of P's reach.
- **Fix:** None is possible among the three coordinators.
- **Failed attempts:** Rejected in design: a commit on all three, which stops the log while one is down; and the spool nodes as further
  voters, which puts their syncs into every entry and every vote, and stops the log without a majority of them.
- **Cost:** None.
- **Test:** `RaftLogTest.majorityElectsALeaderAfterTwoMembersStopAndOneReturns` is the first run, and an expected failure.
  `memberWithOldOrEmptyDiskElectsNoLeaderThatLacksACommittedEntry` is the second. `membersElectALeaderAfterTwoReturnWithEmptyDisks` is an expected failure too:
  the two may have been the majority that committed an entry, so the third cannot prove that it is complete.
