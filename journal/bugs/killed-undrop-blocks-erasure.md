# A killed undrop, drop or unregistration kept protecting its files

- **Found by:** An independent tester who checked clients' histories under faults.
- **Symptom:** `purge_garbage` failed for a day, or succeeded and kept the data file.
- **Cause:** Records and lists precede the permit, and were released only after an outcome from the catalog. The clean-up could also run
  before the commit call had written them.
- **Fix:** The clean-up records a rejection in the ledger for every undecided change, and then writes the key's tombstones. Without a
  ledger, `discardChange` does that. A writer looks for the tombstone after it has written. Each collector also completes the records whose
  key its ledger has decided.
- **Failed attempts:** None.
- **Cost:** One ledger entry for each statement that fails before its commit. A registration of unknown outcome in a REST catalog keeps its
  lists.
- **Test:** `GarbageOutcomeTest.aKilledStatementKeepsNoFile` and `aDropWhoseCleanUpHasRunIsNeverCommitted`.
