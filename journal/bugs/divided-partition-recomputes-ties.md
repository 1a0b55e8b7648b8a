# The tasks of a hot join partition disagreed on the other input

- **Found by:** An independent tester of the planner, on real clusters of 0.2.0.
- **Symptom:** The 2,000,000 facts of one key were joined with four different "latest" rows, and one window partition had two floating-point
  totals.
- **Cause:** Each task of a divided partition computed the other input from an exchange, in its own order.
- **Fix:** A partition is divided only if the other input passes `Reproducibility.canCopy`. If it does not and the partition is hot,
  `PartitionedJoin` saves that input first, so the key is still divided. This also covers the row numbers of `RowwiseDecorrelator`, which
  were a suspected case.
- **Cost:** One more exchange of the other input, if a partition is hot. Not timed.
- **Test:** `TiedRowsFuzzTest`, `CopiedPlanTest.hotKeyIsDividedAfterAnOrderDependentInputIsSaved`.
