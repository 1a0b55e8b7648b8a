# A guard with a division or a cast ran after what it guards

- **Found by:** An independent tester of the planner.
- **Symptom:** `CAST(code AS integer) > 0 AND split_part(text, separator, id) = ...` failed for the index 0.
- **Cause:** Divisions and casts from text run last, since they usually need guards themselves.
- **Fix:** `ConjunctOrder` also runs a copy under TRY first, if a later conjunct can fail.
- **Cost:** The guard runs twice for the rows that pass it. Not timed.
- **Open:** A guard that reads two tables can still run after the function. `divisionOverTwoTablesGuardsAFunction` and
  `castFromTextOfTwoTablesGuardsAFunction` are expected failures.
- **Test:** `GuardedExpressionTest.guardWithACastFromTextRunsBeforeALaterFunction`.
- **Later:** [Deferred errors](../deferred-errors.md) fixed what this entry leaves open, and its expected failures pass.
