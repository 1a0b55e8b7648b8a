# A correlation on approx_distinct found no rows

- **Found by:** An independent tester of the planner, on real clusters of 0.2.0.
- **Symptom:** A sub-query counted 0 instead of 10 for 1,785 of 4,000 outer rows.
- **Cause:** The outer query was copied for the domain. The copy merged the sketch in two steps, the original in one, and the estimates
  differed.
- **Fix:** `Reproducibility` rejects `approx_distinct`.
- **Cost:** Not timed.
- **Test:** `CopiedPlanTest.outerQueryWithAnApproximateCountIsNotCopied`.
