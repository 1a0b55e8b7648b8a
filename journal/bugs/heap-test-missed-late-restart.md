# A test of full heaps counted the previous test's restart

- **Found by:** A run of the whole suite at a load of 180.
- **Symptom:** `CoordinatorHeapIT.clusterThatLacksAStandbyRegainsItsLeader` counted two restarts of one coordinator. The logs show one for its statement, and one for the previous test's.
- **Cause:** The tests share a cluster, and each waits until no coordinator's log ends with an `OutOfMemoryError`. A deposed leader was still filling its heap when its successor failed the query, and
  had logged no error yet. The same condition would have waited for ever for a coordinator that had refused a large array without a restart.
- **Fix:** The defect prints a line when it starts. A test waits until each coordinator that has printed it has restarted and votes, so its counts now include the late restarts. Limits and workloads are unchanged.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** The same class. `permittedCommitThatExhaustsTheHeapLeavesAllCoordinators` still fails if a restart forgets the failed jobs.
