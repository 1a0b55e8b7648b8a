# The error of a rule's own expression showed whether a hidden row matches a user's condition

- **Found by:** An independent tester of the clients and connectors.
- **Symptom:** The row filter `CAST(department AS integer) = 5` failed for a hidden `'n/a'` only if that row passed the user's conditions. Twenty
  queries gave its salary exactly.
- **Cause:** The user's conditions entered the barrier, where they dropped rows before the rule's expression, or suppressed its deferred error.
- **Fix:** Above the topmost operator that drops rows, the barrier is closed if that operator or one below it can fail. No condition, null test or
  runtime filter enters it, so the error is the same for every condition. A scalar sub-query without a correlation does not count.
- **Failed attempts:** The first version missed the overflow of a sum, and of a date that becomes a timestamp, which a tester of the planner
  then used. Dropping the failing row would hide the error of a wrong rule, and change the result of a view.
- **Cost:** Such a table or view is read without the user's conditions, so they prune nothing, and no longer avoid its error. Arithmetic and exact sums count, since they can overflow. `TRY` around the expression restores the pruning. Not timed.
- **Test:** `SecureViewTest.errorOfAViewDoesNotShowWhetherAHiddenRowMatches`.
