# A runtime filter had other keys than its join

- **Found by:** An independent tester of the planner, on real clusters of 0.2.0.
- **Symptom:** A join with "the latest row of each key" lost 75,000 of 100,000 matches when rows tied.
- **Cause:** A small build side was computed once for the runtime filter and again for the partitioned join, which read its exchange in
  another order. Of the three tests of whether a plan may be copied, this rule used the one that only looked for `random()`.
- **Fix:** `Reproducibility.canCopy` is the only test, for logical and physical plans. A build side that fails it is saved as a stage first.
  That also fixes a suspected case: a step that is planned again after an overflow can no longer recompute a build side whose keys have
  filtered a saved stage.
- **Cost:** One more stage for a small build side with a limit, `row_number`, a floating-point aggregate or the like. Not timed.
- **Test:** `CopiedPlanTest.runtimeFilterHasTheKeysOfTheBuildSide` and `orderDependentBuildSideIsSavedBeforeItIsShared`.
