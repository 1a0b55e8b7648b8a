# A recursion that was joined with itself drew new values at each level

- **Found by:** An independent tester of the planner, on real clusters of 0.2.0.
- **Symptom:** Within one use, `uuid()` of depth 1 was not that of depth 0.
- **Cause:** `RepeatedSubplans` knew the inner repeats of the first occurrence only, and a join distributed the second one first.
- **Fix:** Stage planning always distributes the first occurrence. Results no longer depend on it, since [shared
  relations](shared-relation-evaluated-twice.md) are saved by ID.
- **Cost:** Not timed.
- **Test:** `TiedRowsFuzzTest`, `shared-relations.test`.
