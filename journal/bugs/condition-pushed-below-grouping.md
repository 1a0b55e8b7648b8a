# A condition split a group

- **Found by:** An independent tester of the planner.
- **Symptom:** `GROUP BY local_time HAVING hour(local_time) = 12` counted a part of a group that had one instant in two zones.
- **Cause:** Any condition on the keys moved below an aggregate or a window, although it can distinguish keys that are equal.
- **Fix:** On a floating-point, zoned or nested key, only comparisons, IN and IS NULL of the bare key move.
- **Cost:** Other conditions on such keys run after the grouping. Not timed.
- **Test:** `rewrites.test`.
