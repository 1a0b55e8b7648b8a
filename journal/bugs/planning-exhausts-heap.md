# Planning had no memory limit

- **Found by:** An independent tester of resource limits.
- **Symptom:** One statement with long column names, many folded constants or many splits, or 24 large `VALUES` at once, ended or stalled a leader and then its successor.
- **Cause:** Nothing bounded the number of concurrent planning jobs, or the products of columns and names, constants and sizes, and scans and splits.
- **Fix:** `PlanningAdmission` starts a statement only when its estimated memory fits its user's share. Result columns, the encoded plan and the splits have limits in bytes, which are checked without building the encoding. After 8 MB, large constants are left for workers to evaluate. `PlanningHeapGuard` fails the largest jobs when the heap is nearly full of live objects.
- **Failed attempts:** None. A limit on allocated bytes alone was rejected, since ordinary join ordering allocates far more than it retains.
- **Cost:** One user's large statements are planned in turn on a small heap. The guard needs a full collection, whose pause can cause an election; coordinators start marking at a fixed occupancy so that garbage alone rarely triggers it. With a heap of 512 MB on busy cores, the guard stopped three of three runaway statements without an exit, and there was one election during the longest.
- **Test:** `PlanningMemoryTest`, `PlanningAdmissionTest`.
