# Some phases of a geometry function had no yield point

- **Found by:** The developer of the [spatial join](../spatial-join.md), and an independent tester of the scheduler.
- **Symptom:** A cancel did not interrupt the comparison of thousands of long parallel segments, the location of many points in a large polygon, or
  the retry of a buffer. Such an attempt also kept its CPU permit without a cancel, so that a few of them blocked all short queries of a worker.
- **Cause:** JTS has no hook for a cancel, and an attempt changed its permit only at a yield point.
- **Fix:** An attempt that reaches no yield point between two heartbeats loses its permit. `JtsInstrumentation` adds a yield point to the steps of
  those loops, with the JDK's class-file API, before their five classes are loaded. A sweep of 208 calls, of 19 functions on 8 shapes of 20,000 to 100,000
  vertices, found two more such phases, in `simplify_geometry` and `ST_Polygonize`. The longest CPU time between two yields is now 0.5 s.
- **Failed attempts:** Subclasses of coordinates, sequences and precision models yield in most phases. The loops of `MCIndexNoder` call none of their
  methods, and `IsSimpleOp`, `IsValidOp` and the retry of a buffer create their noders themselves.
- **Cost:** Each step draws a random number, and one in 64 yields. Not timed. A new release of JTS can rename the methods, which the test shows.
- **Test:** `YieldPointsTest`, of which five tests failed without the fix, and `StuckAttemptsTest.attemptWithoutAYieldPointLosesItsPermitUntilItsNextOne`.
