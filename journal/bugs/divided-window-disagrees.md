# The tasks of a divided window disagreed on one frame

- **Found by:** An independent tester of the planner, on real clusters of 0.2.0.
- **Symptom:** `max_by(id, time) OVER (PARTITION BY key)` had two values for a frequent key, so the usual deduplicating DELETE removed all
  of its rows. A floating-point running total differed among peers.
- **Cause:** Each task merged the states of the other ranges and then added its own rows, so each combined them in another order.
- **Fix:** If all rows of a task have one frame of whole ranges, `RangeContext` merges the states of all those ranges in range order, also
  the task's own, and uses that result. The partition stays divided.
- **Cost:** Not timed.
- **Test:** `TiedRowsFuzzTest`, the last invariant.
