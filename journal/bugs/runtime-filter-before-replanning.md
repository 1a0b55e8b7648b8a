# A runtime filter could disagree with a replanned build side

- **Found by:** A reader of the stage planner, as a lead. No wrong answer was reproduced.
- **Cause:** Workers computed a small build side for a runtime filter without saving it. If the join was planned again after an overflow, it
  computed the build side again, and could choose other rows among ties than the filter of an earlier stage had.
- **Fix:** That of [the runtime filter of tied rows](runtime-filter-of-tied-rows.md): such a build side is saved first.
- **Cost:** The same.
- **Test:** `CopiedPlanTest.orderDependentBuildSideIsSavedBeforeItIsShared`, which checks the plan.
