# One statement could stop two of three coordinators

- **Found by:** Independent testers, with five different files and constants. Each has its own fix; this is their class.
- **Symptom:** The leader exited with `OutOfMemoryError`. Its successor planned the same statement and exited too, so there was no leader until
  something restarted one. The defence against such queries allowed nine failovers.
- **Cause:** Every `OutOfMemoryError` ended the process, and the log had no evidence of why. The planner's heap guard acts only at yield points.
- **Fix:** A coordinator no longer has `-XX:+ExitOnOutOfMemoryError`, so one oversized allocation fails only its query. `HeapExhaustionMonitor` ends the
  process only if the heap was really full, when a thread of Ratis or Netty may have failed unnoticed. While the heap fills, `HeapSuspects` logs the
  queries that fill it, and the next election fails them instead of planning them again.
- **Failed attempts:** Memory of unmetered threads first made a job a suspect only above 90% and after 200 ms. On a loaded machine that was too late in one of two runs, and two
  coordinators exited. The rule now compares with the heap at the job's start, and 9 of 9 runs at full allocation speed passed, six of them on an unmetered thread. Rejected without a run: failing every inherited statement that was in planning, which breaks P4 for an ordinary kill; and failing
  a suspect at once, since tenured objects include garbage. Restarting coordinators under `bobbin up` would hide exits from the fault tests.
- **Cost:** If the leader stops for another reason while its heap is over 60% tenured, a statement fails if its planning has allocated an eighth of the heap, or has lasted while
  half of the free heap was taken. The leader reads the heap's usage every 50 ms.
- **Under load:** 12 of 12 runs of the test passed on two cores that two busy loops shared.
- **Limits:** The record must reach a standby before the last 40% of the heap is gone. A commit that already has its permit cannot be failed. In both cases the next leader can exit
  too, and a process supervisor must restart them.
- **On real input:** Four statements of other testers stopped two 1 GB coordinators before their own fixes: on JSON rows, GeoJSON, Parquet arrays and open quotes. With only the first
  version of this fix, three failed by name while another user's query succeeded. The fourth got its proper error, and one coordinator exited.
- **Test:** `CoordinatorHeapIT` runs four such statements against real coordinators of 1 GB. `QueryIsolationTest.planningThatFillsTheHeapFailsIfItsLeaderStops`
  tests the thresholds.
