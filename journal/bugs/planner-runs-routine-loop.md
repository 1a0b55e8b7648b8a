# The planner runs a routine's loop on rows that a filter excludes

- **Found by:** An independent tester of SQL routines.
- **Symptom:** `WHERE quantity > 0 AND count_steps(quantity) = 2` reached the planning timeout, since the loop never ends for 0.
- **Cause:** `SampleFilter` evaluated each conjunct alone on the table's sample.
- **Fix:** It skips a conjunct with a loop.
- **Failed attempts:** None.
- **Cost:** Such a filter gets a default estimate.
- **Test:** `RoutineLoopTest`.
