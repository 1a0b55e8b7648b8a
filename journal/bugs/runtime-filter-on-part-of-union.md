# A runtime filter dropped a part of a group

- **Found by:** An independent tester of the planner, on real clusters of 0.2.0.
- **Symptom:** A ratio over a grouped UNION ALL failed with DIVISION_BY_ZERO, although no group had a zero divisor.
- **Cause:** Only the large branch applied the filter, so the aggregate returned partial groups.
- **Fix:** A filter that has passed an aggregate or a window does not enter a union.
- **Cost:** The scans below a grouped union get no runtime filter from a join above it. Not timed.
- **Test:** `CopiedPlanTest.runtimeFilterDoesNotDropAPartOfAGroup`.
