# A query finished although both replicas of a page were gone

- **Found by:** An independent tester of the coordinators and the spool.
- **Symptom:** Two spool nodes and the leader were killed during a query's last stage. It finished, and its client got `RESULT_LOST` after 2 minutes.
- **Cause:** A leader awaits an unreachable node for 1 s, and for 15 s after an election, before it recomputes its objects. Nothing held back the last commit meanwhile, and a finished
  result is never recomputed. [The same fault in a resume](resume-after-failover-loses-result.md) had been fixed alone.
- **Fix:** The commit that completes the result waits until every page has a readable replica, or until one is to be recomputed. If its own object is the absent one, its task runs again.
- **Failed attempts:** Marking such objects as absent at once was rejected without a run, since a new leader has not yet reached any node, and would repeat saved tasks.
- **A regression of the fix:** An independent tester of the scheduler found that the commit waited forever if the leader had forgotten both of its nodes, after new ones had replaced them. A
  forgotten node now counts as absent. The test is `onlyTaskIsRepeatedIfNewNodesReplaceBothOfItsNodesAfterAFailover`.
- **Cost:** One pass over the result's objects at the last commit. Just after a failover, that commit waits for the nodes' inventories, in steps of 50 ms. Neither was timed.
- **Test:** `ResultDurabilityTest.pagesThatAreLostShortlyBeforeTheLastCommitAreRecomputed` and `onlyTaskIsRepeatedIfBothOfItsNodesDieBeforeItsCommit`.
