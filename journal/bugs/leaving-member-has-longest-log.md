# A leaving coordinator with the longest log prevented every election

- **Found by:** The developers, as a remainder of the [online changes of the members](../membership.md).
- **Symptom:** During `replace-coordinator`, the remaining followers were slow or cut off, and the leader died. No leader was elected until
  it returned, although three of the four coordinators ran.
- **Cause:** Ratis lets no leaving member stand for election, and that member refuses every candidate with a shorter log. The leader delayed
  its entries to the leaving member by only half an election timeout, and then sent them anyway.
- **Fix:** A coordinator outside the latest configuration gets only the entries that are committed, or that a follower of that configuration
  has. Meanwhile it gets heartbeats. No commit is lost by that, since each needs a follower of the new configuration too.
- **Failed attempts:** None.
- **Cost:** None measured. A joining member also gets each new entry only after another follower.
- **Test:** `MembershipTest.leaderIsElectedIfOnlyTheLeavingMemberWasReachableForAnEntryOfTheChange`. Without the fix, its case with the joint
  configuration has no leader for 60 s. The case with the final configuration passed before too.
