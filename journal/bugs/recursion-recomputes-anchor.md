# Each level of a recursion chose its own anchor rows

- **Found by:** An independent tester of the planner, on real clusters of 0.2.0.
- **Symptom:** Depth 1 descended from other rows than those returned at depth 0, if the anchor or the step chose among ties.
- **Cause:** The recursion is unrolled with a copy of each level for each later one. Only copies with `random()` were protected.
- **Fix:** A level that fails `Reproducibility.canCopy` becomes a [shared relation](shared-relation-evaluated-twice.md).
- **Cost:** One stage for each such level. Not timed.
- **Test:** `TiedRowsFuzzTest`.
