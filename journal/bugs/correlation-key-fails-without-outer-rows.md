# The only key of a correlated aggregate failed although no outer row remained

- **Found by:** An independent tester of the planner.
- **Symptom:** `(SELECT sum(g) FROM t WHERE t.o + 1 = outer.id)` overflowed when the block's joins left no outer row.
- **Cause:** `CorrelationLifter` deferred the error of a key only beside another conjunct.
- **Fix:** It always does.
- **Failed attempts:** None.
- **Cost:** A second join for such a key, unless the column bounds show that it cannot fail. Not timed.
- **Test:** The last case of `DeferredErrorFuzzTest.everySubqueryOfAClauseCanDropARow`.
