# Failing functions moved below joins

- **Found by:** An independent tester of the planner.
- **Symptom:** `url_decode`, `at_timezone` and others failed for rows that a join drops.
- **Cause:** Only a dozen functions were marked as rejecting ordinary values.
- **Fix:** Every function and cast counts as one, unless `PartialCalls` lists it. Join conditions are an
  exception; see join-key-with-function-is-quadratic.md.
- **Cost:** A condition with an unlisted function runs under TRY in the scan, and again after the joins. Not timed.
- **Test:** `GuardedExpressionTest.conditionRunsAfterJoinsAndSubqueries`.
