# An overflow is raised for a row that a join drops

- **Found by:** The manual of 0.2.0, which lists it as a limit.
- **Symptom:** `WHERE amount * 2 = 2` fails for a row that a join of the same query block drops.
- **Cause:** Conditions that can only overflow move below joins.
- **Fix:** None.
- **Failed attempt:** Treating exact arithmetic like a division passed the test, but it changed the plans of range joins such as `a < 9 -
  b`, which `StagePlanningTest` caught. It also cannot cover a key such as `a.id = b.id + 1` beside another key: deferring it makes the join
  quadratic, and TRY would hide a real overflow.
- **Cost:** None, since nothing changed.
- **Test:** `GuardedExpressionTest.overflowIsNotRaisedForARowThatAJoinDrops`, an expected failure.
- **Later:** [Deferred errors](../deferred-errors.md) fixed what this entry leaves open, and its expected failures pass.
