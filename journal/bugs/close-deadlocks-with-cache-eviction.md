# A coordinator could hang while it stopped

- **Found by:** `CoordinatorReplacementIT`, once, on a loaded machine.
- **Symptom:** A leader handed over, appended the first entry of the next term, and never returned from closing its Raft server.
- **Cause:** `SegmentedRaftLog.close` of Ratis 3.2.1 joins the thread that evicts cached segments while it holds the log's write lock. A new term rolls the
  segment and wakes that thread, which waits for the same lock without reacting to interrupts. The failed run left no thread dump, so the cause was inferred
  from its log and Ratis's byte code.
- **Fix:** `CacheEviction` ends that thread before the server closes. It reads a private field, so every test that closes a log fails if Ratis renames it.
- **Failed attempts:** About 1,650 handovers and restarts under load did not reproduce the hang.
- **Cost:** None was measured; Ratis joins the same thread a moment later.
- **Test:** `CacheEvictionTest` queues the two threads in that order, and deadlocks without the fix.
