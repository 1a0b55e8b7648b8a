# A burst of large scans causes elections (open)

- **Found by:** Two independent testers of the memory bounds. 0.2.0 has it too.
- **Symptom:** 100 scans of `tpch.sf10000.lineitem` took coordinators with 2 GB heaps to term 6 in 85 s, on shared cores. No query failed.
- **Cause:** `PlanningQueue` frees a slot after 100 ms, so all jobs run at once. Listing splits and planning tasks have no yield point, so nothing throttles them.
- **Fix:** Not tried yet. A bound on started jobs must not let endless ones block the others.
- **Cost:** None.
- **Test:** `PlanningQueueTest`, as an expected failure.
