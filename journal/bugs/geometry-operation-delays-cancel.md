# Some phases of a geometry function have no yield point (partly open)

- **Found by:** The developer of the [spatial join](../spatial-join.md), and an independent tester of the scheduler.
- **Symptom:** A cancel does not interrupt the comparison of thousands of long parallel segments. Such an attempt also kept its CPU permit without a
  cancel, so that a few of them blocked all short queries of a worker.
- **Cause:** JTS has no hook for a cancel, and an attempt changed its permit only at a yield point.
- **Fix:** An attempt that reaches no yield point between two heartbeats loses its permit, and waits for a new one at its next yield point. The
  triangulation yields after each site. Still open: the thread computes until the phase ends.
- **Failed attempts:** Subclasses of coordinates, sequences and precision models yield in most phases. The loops of `MCIndexNoder` call none of their
  methods, and `IsSimpleOp`, `IsValidOp` and the retry of a buffer create their noders themselves. So the rest needs a changed JTS.
- **Cost:** Such a thread competes for a core with those that have permits. Each yield point reads two more volatile fields. Not timed.
- **Test:** `StuckAttemptsTest.attemptWithoutAYieldPointLosesItsPermitUntilItsNextOne`. `YieldPointsTest.comparisonOfParallelSegmentsYields` is
  expected to fail.
