# The levels of a rollup, and the row numbers of a correlation, could be computed twice

- **Found by:** A reader of the planner, as two leads. No wrong answer was reproduced.
- **Cause:** `RollupCascade` copied its finest aggregate even above `max_by`, and relied on both copies getting equal plans. The row numbers of
  `RowwiseDecorrelator` could be computed by each task of a divided join partition.
- **Fix:** The finest aggregate is a [shared relation](shared-relation-evaluated-twice.md) unless it can be copied. An input with
  `row_number` is [saved before a partition is divided](divided-partition-recomputes-ties.md).
- **Cost:** Such an aggregate is no longer partitioned by the keys of the next level. Not timed.
- **Test:** `CopiedPlanTest.levelsOfARollupReadOneResultOfAnOrderDependentAggregate`, which checks the plan, and
  `hotKeyIsDividedAfterAnOrderDependentInputIsSaved` for the rule on divided partitions.
