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
- **Cost:** If the leader stops for another reason while its heap is over 75% tenured, a statement fails if its planning has allocated an eighth of the heap, or has lasted while
  half of the free heap was taken. The leader reads the heap's usage every 50 ms.
- **A second failed attempt:** With a threshold of 60%, an independent tester's ordinary kill of a 512 MB leader failed a valid statement, since garbage alone reached 66%. The threshold is now
  75%, where the planner's own guard begins. The 9 runs above, and 12 of 12 at 200 MB a second on two contended cores, were made at 60%.
- **Open:** The threshold trades two errors. The record must reach a standby before the last quarter of the heap is gone, and a commit that has its permit cannot be failed; otherwise the next
  leader exits too. The test's allocator is therefore limited to 200 MB a second, a change made after its first failure. And garbage above the threshold still fails a valid statement at a kill.
  `planningThatExhaustsTheHeapAtOnceStopsOnlyOneLeader` and `planningSurvivesTheKillOfALeaderWhoseHeapIsFullOfGarbage` are expected failures. Planning in a separate process would remove both.
- **On real input:** Four statements of other testers stopped two 1 GB coordinators before their own fixes: on JSON rows, GeoJSON, Parquet arrays and open quotes. With only the first
  version of this fix, three failed by name while another user's query succeeded. The fourth got its proper error, and one coordinator exited.
- **Test:** `CoordinatorHeapIT` runs four such statements against real coordinators of 1 GB. `QueryIsolationTest.planningThatFillsTheHeapFailsIfItsLeaderStops`
  tests the thresholds.
