# A rolling restart went on while the restarted workers died

- **Found by:** An independent tester of the operator's tools and the gateway.
- **Symptom:** Each worker died soon after its restart. The command skipped each, restarted all nine nodes, and exited with 0 without a live worker.
- **Cause:** The [fix for a node that is lost meanwhile](rolling-restart-waits-for-dead-node.md) also skipped the nodes that the command had restarted.
- **Fix:** If over a tenth of the restarted nodes of a role are lost, the command waits for them, and fails after 30 minutes.
- **Failed attempts:** None. Waiting for every restarted node was rejected, since one of 250 workers dies during most long runs.
- **Cost:** An unrelated death among the first nine restarted nodes stops the run until that node returns.
- **Test:** `RollingRestartCommandTest.restartsNoFurtherWorkerAfterARestartedOneHasDied`, which fails without the fix. `waitsIfOverATenthOfTheRestartedWorkersHaveDied` tests only the threshold, and passed
  when the command ignored it.
