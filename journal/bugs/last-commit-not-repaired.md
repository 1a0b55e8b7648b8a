# The commit that finished a query started no repair

- **Found by:** an independent tester of the cluster.
- **Symptom:** Two spool nodes that were drained while a query's last task wrote to them reported `DRAINED` with the only replicas of its
  result. After a node's death before the last commit, the result kept one replica and `admin nodes` counted none.
- **Cause:** `AttemptTracker` skipped the spool's callback once the query had ended, which the last commit itself causes. A node was also
  `DRAINED` while it held a sealed object whose commit had not arrived yet.
- **Fix:** The callback runs for every commit, and the repairer scans once in each inventory interval. A node is `DRAINED` only after an
  inventory, taken after its last write, lists no object that can still win.
- **Cost:** The drain of a spool node takes one more inventory.
- **Test:** `ResultDurabilityTest.resultIsRepairedIfANodeDiesBeforeTheLastCommit` and `nodesAreNotDrainedBeforeAnUncommittedResultIsCopied`.
