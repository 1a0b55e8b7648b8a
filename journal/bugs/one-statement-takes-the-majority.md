# One statement could stop two of three coordinators

- **Found by:** Independent testers, with five different files and constants. Each has its own fix; this is their class.
- **Symptom:** The leader exited with `OutOfMemoryError`. Its successor planned the same statement and exited too, so there was no leader until
  something restarted one. The defence against such queries allowed nine failovers.
- **Cause:** Every `OutOfMemoryError` ended the process for good. The planner's heap guard acts only at yield points, and the JVM cannot stop a thread.
- **Fix:** The majority no longer depends on finding the query.
  1. One oversized allocation fails only its query.
  2. If the heap was really full, a thread of Ratis or Netty may have failed unnoticed. `ProcessRestarter` then replaces the JVM through `execve`, with a call
     that was prepared at the start. The process keeps its ID, so it works alike under `bobbin up`, systemd and in a container.
  3. `OutOfMemoryHandler` fails the job that got the real error, if a quarter of the heap was allocated during it. Other jobs wait for the restart, and the
     next leader repeats them. The job's ID passes to the new JVM in the environment, since the full collections can cost the leadership before the failure is logged.
  4. A restarted coordinator normally compares its log with all peers, which fails while one is down. `DiskWatermark` passes its last state to the new JVM. Memory cannot return
     with an old disk, so an intact disk that reaches that state needs only a majority.
- **Failed attempts:** The first fix, `HeapSuspects`, guessed the query from the tenured heap and logged it, and the next election failed it. It is deleted.
  - With a threshold of 90%, the record came too late in one of two runs, and two coordinators exited.
  - With 60%, an independent tester's ordinary kill of a 512 MB leader failed a valid statement, since garbage alone reached 66%.
  - With 75%, both errors remained. A commit that has its permit could not be failed, and the test's allocator had been slowed to 200 MB a second.

  Rejected without a run: failing every inherited statement that was in planning, which breaks P4 for an ordinary kill; and a reserve that is released at
  the error, which the allocating thread takes first. In the first version of the restart, a commit whose helper thread got the error was repeated until each
  restart, which took 91 s for three coordinators. A job that fails in an exhausted heap now waits.
- **Cost:** Each restart is a failover. If the failure is not logged, each coordinator restarts once, and the cluster can lack a leader for some seconds. A job of
  another query that spans the allocation can fail: if it gets the error too, or if no job gets it and the job is still unfinished when that coordinator leads again. Each job reads the
  JVM's allocation counter once, which was not timed. A coordinator keeps 1/512 of its heap, at least 2 MB, for the restart. A restart does not change the process ID, so
  fault tests must look for it in the log, as `ProcessCluster.countHeapRestarts` does.
- **A second restart:** An independent tester once saw one query restart a coordinator twice. That run was not repeated. Two causes were found in the code and removed: an earlier failure without
  an exhausted heap kept the running jobs out of the state, and the state's first creation linked lambdas in a full heap.
- **Open:**
  - An unrelated job that spans the allocation and gets the error fails. The JVM does not tell which thread holds the memory, and repeating every such job would exhaust the next leader.
    **Failed attempt:** A job was excused if another job's own thread had allocated half of the heap. That passed unit tests, and failed on real processes: planning hands its work to a second
    thread and to the connectors' pools, and the JVM has no counter for a virtual thread. `HeapFailoverIT.unrelatedPlanningThatGetsTheErrorTooSucceedsOnTheNextLeader` and
    `OutOfMemoryHandlerTest.unrelatedJobThatSpansAnExhaustionIsLeftToTheNextLeader` are expected failures.
  - If only an unrelated job gets the error, the allocating one is not remembered, and can restart that coordinator again. No attempt was made: remembering every job that spans
    the allocation would fail more unrelated ones. `OutOfMemoryHandlerTest.allocatingJobIsRememberedIfOnlyAnUnrelatedJobGetsTheError` is an expected failure.
  - One statement costs more than one failover if its leader cannot log the failure: the error has also ended a thread of Ratis or Netty, or never reaches the job. In three runs of
    `CoordinatorHeapIT`, a leak restarted 3, 2 and 2 coordinators, and a job that freed its memory restarted 1 in every case with three coordinators, and 1, 2 and 2 with two.
    **Failed attempt:** A second reserve of 8 MB was released once the job had failed. A leak still restarted all three coordinators, whose logs show those threads ending. A new leader could instead wait for its predecessor's
    list of jobs, but it cannot tell a restart from a dead machine, so every failover would delay the statements in planning. That was not built.
    `CoordinatorHeapIT.commitThatNeverGetsTheErrorRestartsOnlyOneCoordinator` is an expected failure.
- **A lost SIGTERM** has [its own file](sigterm-lost-in-full-heap.md).
- **Test:** `CoordinatorHeapIT` runs unpaced allocations against real coordinators of 1 GB: in planning, on another thread, into a static list, and in a permitted commit. Without
  the fix, the commit stopped two coordinators. It also kills a leader whose valid planning holds four fifths of the heap. `HeapFailoverIT` requires exactly one restart where only the job gets the error.
  `OutOfMemoryHandlerTest` has the rules, and
  `RaftLogTest.memberThatRestartsItsJvmNeedsOnlyAMajorityUnlessItsDiskIsOld` the watermark.
- **Each test without its fix:**

  | Test | Build | Result |
  |---|---|---|
  | `largeArrayStopsNoCoordinator`, both cases | With `-XX:+ExitOnOutOfMemoryError`, as in 0.4.0 | No outcome within 180 s |
  | `planningThatExhaustsTheHeapLeavesAllCoordinators`, all three cases | Before the restart | No coordinator restarted within 120 s |
  | `planningSurvivesTheKillOfALeaderWhoseHeapIsNearlyFull` | The same | The valid statement failed |
  | `clusterThatLacksAStandbyRegainsItsLeader`, and `RaftLogTest`'s case of an intact disk | The watermark is ignored | No outcome within 180 s; no leader within 60 s |
  | `RaftLogTest`'s case of an old disk | Every disk passes the watermark | The member with the old disk took part in Raft |
