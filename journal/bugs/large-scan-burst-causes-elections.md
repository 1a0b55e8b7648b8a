# A burst of large scans caused elections

- **Found by:** Two independent testers of the memory bounds. 0.2.0 has it too.
- **Symptom:** 100 scans of `tpch.sf10000.lineitem` took coordinators with 2 GB heaps to term 6 in 85 s, on shared cores. No query failed.
- **Cause:** `PlanningQueue` frees a slot after 100 ms, so all jobs ran at once. Listing splits and planning tasks had no yield point, so nothing throttled them.
- **Fix:** Tables report their splits as they list them. A job that passes 4,096 frees its slot and waits for one of the `LargeScanPermits`, while it still holds little. On four cores with eight busy processes, one run before the fix had two elections, and `SELECT 1` took up to 18.2 s. One run after it had none, and at most 1.1 s.
- **Failed attempts:** A bound on started jobs was rejected without a run: a job's size is unknown before it starts, so small ones would wait. The first test demanded that bound, and was replaced by one whose jobs list splits.
- **Cost:** Large scans are planned in turn. A permit ends after 10 s, so that hanging storage blocks no other table. The statistics of an Iceberg snapshot are read without a permit.
- **Test:** `PlanningQueueTest`.
