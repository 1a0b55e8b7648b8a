# MERGE inserted rows that had a match

- **Found by:** An independent tester of the planner, on real clusters of 0.2.0.
- **Symptom:** An upsert from a source with ties committed 25,000 updates and 75,000 duplicates instead of 100,000 updates.
- **Cause:** That of [the runtime filter](runtime-filter-of-tied-rows.md): the source was computed for the filter on the target, and again
  for the join.
- **Fix:** The same.
- **Cost:** Not timed.
- **Test:** `CopiedPlanTest.runtimeFilterHasTheKeysOfTheBuildSide`.
