# One statement could stop two of three coordinators

- **Found by:** Independent testers, with five different files and constants. Each has its own fix; this is their class.
- **Symptom:** The leader exited with `OutOfMemoryError`. Its successor planned the same statement and exited too, so there was no leader until
  something restarted one. The defence against such queries allowed nine failovers.
- **Cause:** Every `OutOfMemoryError` ended the process, and the log had no evidence of why. The planner's heap guard acts only at yield points.
- **Fix:** A coordinator no longer has `-XX:+ExitOnOutOfMemoryError`, so one oversized allocation fails only its query. `HeapExhaustionMonitor` ends the
  process only if the heap was really full, when a thread of Ratis or Netty may have failed unnoticed. While the heap fills, `HeapSuspects` logs the
  queries that fill it, and the next election fails them instead of planning them again.
- **Failed attempts:** None was run. Rejected: failing every inherited statement that was in planning, which breaks P4 for an ordinary kill; and failing
  a suspect at once, since tenured objects include garbage. Restarting coordinators under `bobbin up` would hide exits from the fault tests.
- **Cost:** If the leader stops for another reason while its heap is over 60% tenured, a statement whose planning has allocated an eighth of the heap
  fails. The leader reads the heap's usage every 50 ms. A commit that already has its permit cannot be failed, so one that exhausts the heap gradually is still repeated by the
  next leader, and needs a process supervisor.
- **Test:** `CoordinatorHeapIT` runs four such statements against real coordinators of 1 GB. `QueryIsolationTest.planningThatFillsTheHeapFailsIfItsLeaderStops`
  tests the thresholds.
