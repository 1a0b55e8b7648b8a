# The shell dropped a Ctrl-C

- **Found by:** An independent tester of the clients and the gateway.
- **Symptom:** A `DELETE` committed although Ctrl-C was pressed while the gateway held its POST.
- **Cause:** A cancel did nothing unless a statement had been answered.
- **Fix:** A cancel sets a flag, which is checked before each POST and before the first poll. It also stops the later statements of the line or script.
- **Cost:** No format or protocol changed. Not timed.
- **Test:** `SqlSessionTest.aCancelDuringThePostStopsTheStatementAndTheLaterOnes`.
