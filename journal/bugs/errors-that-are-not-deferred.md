# Some joins raised an error for a row that is dropped

- **Found by:** The developer of [deferred errors](../deferred-errors.md).
- **Symptom:** The only key of a join failed although the other input was empty. A sub-query's correlation failed for a row that a later sub-query
  drops.
- **Cause:** These joins raised their errors themselves.
- **Fix:** The key is evaluated only if the other input has rows. The joins of a sub-query that precedes another one in its clause are marked as
  speculative, so their errors wait for it.
- **Failed attempts:** The marks exposed an older defect, which a tester of the planner found in 1 of 400 queries: the representatives of failing rows
  lacked the columns of a deferred conjunct, and planning failed. They now keep them (`deferredConjunctOfASubqueryKeepsItsColumnsBesideAnEarlierError`).
- **Cost:** The smaller input is read twice, unless the other input of the key certainly has rows. An earlier sub-query whose condition can fail gets
  a second join. Not timed.
- **Test:** `GuardedExpressionTest.onlyKeyOfAJoinDoesNotFailIfTheOtherInputIsEmpty` and `DeferredErrorFuzzTest.everySubqueryOfAClauseCanDropARow`.
